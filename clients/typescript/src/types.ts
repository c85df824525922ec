// What the client takes and gives. proto/tallydb/v1/ledger.proto has the rules of each field.
// Accounts, amounts and timestamps are bigints, since a number cannot hold 64 bits.

/** How to reach a cluster. */
export interface Config {
  /** The gRPC addresses of some nodes, as host:port. Give several, to survive the loss of one. */
  addresses: readonly string[];
  // TLS gains encryption, and lets a token be sent. It is off because a cluster has none until it
  // is given certificates; turn it on for every cluster that has them. Neither its gain nor its
  // cost to a client was measured. See journal/security.md.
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
  /** The `history` that the program's timestamps are of. They may then lie in a restore's or a recovery's gap. */
  history?: string;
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

export interface DatedOptions {
  /** Counts only the transfers that are dated up to this day in the ledger's time zone, such as "2026-12-31". */
  effectiveThrough?: string;
}

export interface BalancesOptions extends ReadOptions, DatedOptions {
  /** In place of `at`: any moment at most this long ago will do, so that a nearby replica can answer. */
  maxStalenessMs?: number;
}

export interface AccountOptions extends ReadOptions, DatedOptions {
  /** Whether the account has its name and metadata. */
  details?: boolean;
}

export interface AuditOptions extends ReadOptions, DatedOptions {
  /** Sums only the accounts whose names begin with this. */
  prefix?: string;
  /** Whether to hash all history too. */
  digest?: boolean;
  /** Sums each class of accounts too. A class is this many of the first parts of a name, each with its slash. */
  groupByDepth?: number;
}

export interface CloseOptions extends CallOptions {
  /** The account that gets the balance. Without it, the account must be empty. */
  sweepTo?: bigint;
}

export interface AdjustOptions extends CallOptions {
  /** The hold's new totals, with what has been captured so far. */
  legs?: readonly LegByNumberOrName[];
  /** How long it is to last from now. */
  lifetimeMs?: number;
}

export interface StatementOptions extends CallOptions, DatedOptions {
  /** Only entries that are later than this. */
  after?: Moment;
  /** Only entries that are no later than this. */
  through?: Moment;
  /** By default, the newest entry comes first. */
  oldestFirst?: boolean;
  /** Whether each entry has its transfer's legs, metadata and more. */
  details?: boolean;
  /** Only entries that are dated after this day. The balances start from the balance through it. */
  effectiveAfter?: string;
}

export interface FeedOptions extends CallOptions {
  /** The `cursor` of the last page that was handled. Without this or `since`, the start of the books. */
  cursor?: string;
  /** In place of a cursor: only changes later than this. */
  since?: Moment;
  /** Consumers can share the work by giving spans of accounts that do not overlap. */
  firstAccount?: bigint;
  lastAccount?: bigint;
}

export interface CaptureOptions extends CallOptions {
  /** Makes the capture a transfer of the payer's, with this id. */
  id?: string;
  /** What to move. By default, all that is left of the hold. */
  legs?: readonly LegByNumberOrName[];
  /** Whether the rest is given back, as by default. Otherwise it stays held, and the capture needs an id. */
  final?: boolean;
  /** Whether a final capture may exceed the hold, as for a tip. */
  over?: boolean;
  /** These three are as in a transfer. */
  force?: boolean;
  metadata?: string;
  effectiveAt?: Date | string;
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

/** In a request, a leg may give its account's name in place of its number. */
export type LegByNumberOrName = Leg | (Omit<Leg, "account"> & { name: string });

/** What a transfer, its entries and its change in the feed all have. */
export interface Details {
  /** Text to keep with the transfer. SQL can look inside it if it is JSON. */
  metadata?: string;
  /** Such as an order's number. It is unique in the whole ledger, and finds the transfer. */
  reference?: string;
  /** The business date, from 1971 on. It never changes the timestamp. */
  effectiveAt?: Date;
}

/** The identity of a transfer. */
export interface TransferKey {
  /** The debited account with the lowest number. In a request, any debited account will do. */
  payer: bigint;
  id: string;
}

/** A movement of money. Each account can be debited once under its id. */
export interface Transfer<L extends LegByNumberOrName = Leg> extends Details {
  /** 1 to 128 bytes. See `newId`. */
  id: string;
  /** They sum to zero in each currency. */
  legs: readonly L[];
  /** The transfer that this one refunds. All its reversals together can never exceed it. */
  reverses?: TransferKey;
  /** Up to eight labels, by which it can be found. They need not be unique. */
  tags?: readonly string[];
  /** Whether it passes limits and freezes. That needs the role of a treasurer or an admin. */
  force?: boolean;
  /** Whether it is a sweep, which moves what is available, and at most its two legs. */
  upTo?: boolean;
}

/** A transfer as it is sent. */
export type NewTransfer = Omit<Transfer<LegByNumberOrName>, "effectiveAt"> & {
  /** The business date may be a plain day, such as "2026-12-31". That is read back as its start in the ledger's time zone. */
  effectiveAt?: Date | string;
};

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
  | "hold_expired"
  | "reference_taken"
  | "exceeds_original"
  | "batch_declined"
  | "exceeds_hold"
  | "too_many_captures"
  | "account_not_empty"
  | "period_closed"
  | "limit_exceeded";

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
  /** For a hold that was placed or adjusted: when it expires, by the lifetime that it was given then. */
  expiresAt?: Date;
  /** For a sweep that committed: what it moved. */
  amount?: bigint;
}

export interface RecordedTransfer {
  transfer: Transfer;
  receipt: Receipt;
  /** If it is a capture, the id of its hold. */
  hold?: string;
}

/** A hold, the outcome of placing it, and what has become of it. */
export interface RecordedHold {
  transfer: Transfer;
  receipt: Receipt;
  state: "held" | "captured" | "voided" | "expired" | "declined";
  /** What has moved, all together. */
  captured: Leg[];
  captures: RecordedCapture[];
  /** As in its receipt. */
  expiresAt?: Date;
}

export interface RecordedCapture extends Timestamped {
  /** Its own, or else the hold's. */
  id: string;
  legs: Leg[];
}

/** An account to open, with a balance of zero. */
export interface NewAccount {
  id: bigint;
  /** USD by default. */
  currency?: string;
  /** Money enters the books from accounts that may go below zero. */
  allowNegative?: boolean;
  /** How far below zero it may go. */
  creditLimit?: bigint;
  metadata?: string;
}

/** The same with a name, which is unique and never changes. By default the cluster picks the `id`. */
export interface NewNamedAccount extends Partial<NewAccount> {
  name: string;
}

/** An account's limits. A write that would break one is declined, unless it is forced. */
export interface Limits {
  /** No debit or hold may take what is available below this. */
  minBalance?: bigint;
  /** No credit may take the balance above this. */
  maxBalance?: bigint;
  /** Whether every debit, hold and capture is declined. Credits go on. */
  blockDebits?: boolean;
  /** No debit or hold may take the day's debits, together with all that is held, above this. */
  dailyDebits?: bigint;
}

/** An account at one moment. */
export interface Account extends Required<Omit<NewAccount, "metadata">>, Timestamped {
  balance: bigint;
  /** The balance, less the holds in force. */
  available: bigint;
  state: "open" | "frozen" | "closed";
  /** Unless it was read by number and without details. */
  name?: string;
  /** If it was read by name, or with details. */
  metadata?: string;
  limits: Limits;
  /** What its daily limit has counted today, if it has one. */
  debitedToday?: bigint;
}

/** Balances at one moment. */
export interface Snapshot extends Timestamped {
  /** By account. Accounts that did not exist then are left out. */
  balances: Map<bigint, bigint>;
}

/** What one transfer did to one account. */
export interface Entry extends TransferKey, Details, Timestamped {
  amount: bigint;
  /** The balance afterwards. */
  balance: bigint;
  /** These four are the transfer's, if details were asked for. */
  legs: Leg[];
  reverses?: TransferKey;
  hold?: string;
  tags: string[];
}

/** Some of a period's entries, and the balances of the whole period. */
export interface StatementPage {
  entries: Entry[];
  opening: bigint;
  closing: bigint;
  currency: string;
}

/** The sum of all balances at one moment. */
export interface Audit extends Timestamped {
  accounts: bigint;
  /** By currency. */
  totals: Map<string, bigint>;
  balanced: boolean;
  /** Of all history up to the timestamp, in hex, if that was asked for. */
  digest?: string;
  /** The classes of a trial balance, in order of prefix, and last the accounts that have no name. */
  groups: AuditGroup[];
}

/** One class of accounts in a trial balance. */
export interface AuditGroup {
  /** Absent for the accounts that have no name. */
  prefix?: string;
  accounts: bigint;
  /** By currency. */
  totals: Map<string, bigint>;
}

/** Something that committed. docs/developers/change-feed.md says which fields each kind has. */
export interface Change extends Partial<TransferKey>, Details, Timestamped {
  /** Only a "transfer" moves money. Skip any kind that you do not know. */
  kind: string;
  account?: bigint;
  legs: Leg[];
  reverses?: TransferKey;
  hold?: string;
  /** Whether this capture ended its hold, and gave back what was left of it. */
  final?: boolean;
  expiresAt?: Date;
  currency?: string;
  allowNegative?: boolean;
  creditLimit?: bigint;
  name?: string;
  tags?: string[];
  force?: boolean;
  upTo?: boolean;
  through?: string;
  limits: Limits;
}

export interface ChangePage {
  /** Oldest first. */
  changes: Change[];
  /** No change at or before this timestamp is still to come. */
  through: bigint;
  /** Store it with whatever you make of this page, and resume from it. */
  cursor: string;
}
