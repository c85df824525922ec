// What the client takes and gives. proto/tallydb/v1/ledger.proto has the rules of each field.
// Accounts, amounts and timestamps are bigints, since a number cannot hold 64 bits.

/** How to reach a cluster. */
export interface Config {
  /** The gRPC addresses of some nodes, as host:port. Give several, to survive the loss of one. */
  addresses: readonly string[];
  /** Whether to use TLS. `ca` implies it. */
  tls?: boolean;
  /** The authority to trust, in PEM, in place of the usual ones. */
  ca?: string | Uint8Array;
  /** For a secure cluster. */
  token?: string;
  /** How long a call may take, with all its retries. The default is 30 seconds. */
  timeoutMs?: number;
  /** The client leaves a node that has owed answers this long, and sent no useful one. The default is 3 seconds. */
  silenceTimeoutMs?: number;
}

export interface CallOptions {
  /** In place of the client's. */
  timeoutMs?: number;
}

/** A `timestamp` from an earlier answer, or a date. */
export type Moment = bigint | Date;

export interface ReadOptions extends CallOptions {
  /** By default, a moment after every commit that has been acknowledged. */
  at?: Moment;
}

export interface StatementOptions extends CallOptions {
  /** Only entries that are later than this. */
  after?: Moment;
  /** Only entries that are no later than this. */
  through?: Moment;
}

export interface CaptureOptions extends CallOptions {
  /** What to move. By default, all that the hold set aside. */
  legs?: readonly Leg[];
}

export interface Timestamped {
  /** Nanoseconds since the Unix epoch. */
  timestamp: bigint;
  /** The timestamp, rounded up to a millisecond so that a read at this time includes it. */
  time: Date;
}

/** One account's part in a transfer. */
export interface Leg {
  account: bigint;
  /** In minor units, such as cents. It is negative for a debit. */
  amount: bigint;
  /** USD by default. */
  currency?: string;
}

/** A movement of money. Its id and its payer, the debited account with the lowest number, identify it. */
export interface Transfer {
  /** 1 to 128 bytes. See `newId`. */
  id: string;
  /** On distinct accounts, and summing to zero in each currency. */
  legs: readonly Leg[];
  /** Text to keep with it. SQL can look inside it if it is JSON. */
  metadata?: string;
}

/** Why a write was declined. A later release may add more. */
export type Reason =
  | "insufficient_funds"
  | "unknown_account"
  | "account_frozen"
  | "account_closed"
  | "currency_mismatch"
  | "overflow"
  | "too_many_holds"
  | "unknown_hold"
  | "hold_captured"
  | "hold_voided"
  | "hold_expired";

/** The ledger's final "no". To try again, use a new id. */
export interface Decline {
  reason: Reason;
  /** The account that the reason is true of. */
  account: bigint;
}

/** The first and only outcome of a write. */
export interface Receipt extends Timestamped {
  payer: bigint;
  /** Undefined if the write took effect. */
  decline: Decline | undefined;
}

export interface RecordedTransfer {
  transfer: Transfer;
  receipt: Receipt;
}

/** A hold, the outcome of placing it, and what has become of it. */
export interface RecordedHold extends RecordedTransfer {
  state: "held" | "captured" | "voided" | "expired" | "declined";
  /** What has moved. */
  captured: Leg[];
}

/** An account to open, with a balance of zero. */
export interface NewAccount {
  id: bigint;
  /** USD by default. */
  currency?: string;
  /** Money enters the books from accounts that may go below zero. */
  allowNegative?: boolean;
}

/** An account at one moment. */
export interface Account extends Required<NewAccount>, Timestamped {
  balance: bigint;
  /** The balance, less the holds in force. */
  available: bigint;
  creditLimit: bigint;
  state: "open" | "frozen" | "closed";
}

/** Balances at one moment. */
export interface Snapshot extends Timestamped {
  /** By account. Accounts that did not exist then are left out. */
  balances: Map<bigint, bigint>;
}

/** What one transfer did to one account. */
export interface Entry extends Timestamped {
  payer: bigint;
  id: string;
  amount: bigint;
  /** The balance afterwards. */
  balance: bigint;
}

/** The sum of all balances at one moment. */
export interface Audit extends Timestamped {
  accounts: bigint;
  /** By currency. */
  totals: Map<string, bigint>;
  balanced: boolean;
}
