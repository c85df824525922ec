// Between the library's types and protobuf's.

import { list, object, only, optional, text } from "./checks.js";
import { TallyError } from "./errors.js";
import type * as feed from "./generated/tallydb/v1/changes.js";
import type * as pb from "./generated/tallydb/v1/ledger.js";
import type {
  Change,
  Entry,
  Leg,
  Moment,
  Reason,
  Receipt,
  RecordedHold,
  RecordedTransfer,
  Timestamped,
  Transfer,
  TransferKey,
} from "./types.js";

const NANOS_PER_MS = 1_000_000n;
const LEG_FIELDS = ["account", "amount", "currency"] as const;
const TRANSFER_FIELDS = ["id", "legs", "metadata", "reference", "reverses", "effectiveAt"] as const;

/** Makes `invalid` of what protobuf cannot hold exactly, such as a number or an integer of 65 bits. */
export function encode<T>(type: pb.MessageFns<T>, message: T, maxBytes = Infinity): Uint8Array {
  let encoded: Uint8Array;
  try {
    encoded = type.encode(message).finish();
  } catch (error) {
    throw new TallyError("invalid", String(error));
  }
  if (encoded.length > maxBytes) throw new TallyError("too_large", `a request has at most ${maxBytes} bytes`);
  return encoded;
}

export function toTimestamp(moment: Moment | undefined): bigint | undefined {
  if (moment === undefined || moment === null || typeof moment === "bigint") return moment ?? undefined;
  if (!(moment instanceof Date))
    throw new TallyError("invalid", `a moment is a Date or a bigint of nanoseconds, not a ${typeof moment}`);
  if (Number.isNaN(moment.getTime())) throw new TallyError("invalid", "the date is invalid");
  return BigInt(moment.getTime()) * NANOS_PER_MS;
}

function toDate(timestamp: bigint): Date {
  return new Date(Number((timestamp + NANOS_PER_MS - 1n) / NANOS_PER_MS));
}

export function timestamped(timestamp: bigint): Timestamped {
  return { timestamp, time: toDate(timestamp) };
}

/** Rounds down, since the last moment of a day must stay in that day. */
function toBusinessDate(timestamp: bigint | undefined): Date | undefined {
  return timestamp === undefined ? undefined : new Date(Number(timestamp / NANOS_PER_MS));
}

export function toLegs(legs: readonly Leg[]): pb.Leg[] {
  return Array.from(list(legs, "legs"), (leg) => {
    const { account, amount, currency } = only(LEG_FIELDS, leg, "legs");
    return { account, amount, currency: optional(text, currency, "currency") };
  });
}

function toKey(key: TransferKey, field: string): TransferKey {
  const { payer, id } = object(key, field);
  return { payer, id: text(id, `${field}.id`) };
}

export function toTransfer(transfer: Transfer): pb.Transfer {
  const { id, legs, metadata, reference, reverses, effectiveAt } = only(
    TRANSFER_FIELDS,
    transfer,
    "transfer",
  );
  return {
    id: text(id, "id"),
    legs: toLegs(legs),
    metadata: optional(text, metadata, "metadata"),
    reference: optional(text, reference, "reference"),
    reverses: optional(toKey, reverses, "reverses"),
    effectiveAt: toTimestamp(effectiveAt),
  };
}

export function toHold(hold: Transfer, lifetimeMs: number): pb.Hold {
  const transfer = toTransfer(hold);
  if (transfer.reverses !== undefined || transfer.effectiveAt !== undefined)
    throw new TallyError("invalid", "a hold reverses nothing, and has no effective date");
  if (!Number.isFinite(lifetimeMs)) throw new TallyError("invalid", "a hold needs a lifetime");
  return { ...transfer, expiresInMs: BigInt(Math.ceil(lifetimeMs)) };
}

export function fromRecordedTransfer(found: pb.RecordedTransfer): RecordedTransfer {
  const { id, legs, metadata, reference, reverses, hold } = found;
  const transfer = {
    id,
    legs,
    metadata,
    reference,
    reverses,
    effectiveAt: toBusinessDate(found.effectiveAt),
  };
  return { transfer, receipt: fromReceipt(found), hold };
}

export function fromRecordedHold(found: pb.RecordedHold): RecordedHold {
  const { id, legs, metadata, reference, captured } = found;
  const receipt = fromHoldReceipt(found);
  return {
    transfer: { id, legs, metadata, reference },
    receipt,
    expiresAt: receipt.expiresAt,
    state: found.status as RecordedHold["state"],
    captured,
    captures: found.captures.map((capture) => ({ ...capture, time: toDate(capture.timestamp) })),
  };
}

export function fromEntry(entry: pb.Entry): Entry {
  return { ...entry, time: toDate(entry.timestamp), effectiveAt: toBusinessDate(entry.effectiveAt) };
}

export function fromChange(change: feed.Change): Change {
  const effectiveAt = toBusinessDate(change.effectiveAt);
  return { ...change, time: toDate(change.timestamp), effectiveAt, expiresAt: toExpiry(change.expiresAt) };
}

function toExpiry(timestamp: bigint | undefined): Date | undefined {
  return timestamp === undefined ? undefined : toDate(timestamp);
}

export function fromHoldReceipt(message: Omit<pb.HoldReceipt, "status"> | undefined): Receipt {
  return { ...fromReceipt(message), expiresAt: toExpiry(message?.expiresAt) };
}

/** Takes any message that has a receipt's fields. */
export function fromReceipt(message: Omit<pb.Receipt, "status"> | undefined): Receipt {
  // An answer of another kind must not pass for a commit.
  if (!message) throw new TallyError("outcome_unknown", "the answer is no receipt");
  const { timestamp, payer = 0n, reason, account = 0n } = message;
  const decline = reason === undefined ? undefined : { reason: reason as Reason, account };
  return { timestamp, time: toDate(timestamp), payer, decline };
}
