// Between the library's types and protobuf's.

import { flag, list, object, only, optional, text } from "./checks.js";
import { type ErrorCode, TallyError } from "./errors.js";
import type * as feed from "./generated/tallydb/v1/changes.js";
import type * as pb from "./generated/tallydb/v1/ledger.js";
import type { StreamAnswer } from "./generated/tallydb/v1/stream.js";
import type {
  Account,
  Change,
  Entry,
  Leg,
  LegByNumberOrName,
  Limits,
  Moment,
  NewAccount,
  NewTransfer,
  Reason,
  Receipt,
  RecordedHold,
  RecordedTransfer,
  Timestamped,
  TransferKey,
} from "./types.js";

const NANOS_PER_MS = 1_000_000n;
const LAST_TIMESTAMP = 2n ** 63n - 1n;
const LEG_FIELDS = ["account", "name", "amount", "currency"] as const;
const TRANSFER_FIELDS = [
  "id",
  "legs",
  "metadata",
  "reference",
  "reverses",
  "effectiveAt",
  "tags",
  "force",
  "upTo",
] as const;
export const ACCOUNT_FIELDS = ["id", "currency", "allowNegative", "creditLimit", "metadata"] as const;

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

/** For a read. A date that no timestamp can hold becomes the first timestamp or the last. */
export function toTimestamp(moment: Moment | undefined): bigint | undefined {
  const timestamp = toExactTimestamp(moment);
  if (timestamp === undefined || typeof moment === "bigint") return timestamp;
  if (timestamp < 0n) return 0n;
  return timestamp > LAST_TIMESTAMP ? LAST_TIMESTAMP : timestamp;
}

export function toExactTimestamp(moment: Moment | undefined): bigint | undefined {
  if (moment === undefined || moment === null || typeof moment === "bigint") return moment ?? undefined;
  if (!(moment instanceof Date))
    throw new TallyError("invalid", `a moment is a Date or a bigint of nanoseconds, not a ${typeof moment}`);
  if (Number.isNaN(moment.getTime())) throw new TallyError("invalid", "the date is invalid");
  return BigInt(moment.getTime()) * NANOS_PER_MS;
}

/** A business date is a moment, or a plain day such as "2026-12-31". */
export function toDateFields(
  date: Moment | string | undefined,
): Pick<pb.Transfer, "effectiveAt" | "effectiveDay"> {
  if (typeof date !== "string") return { effectiveAt: toExactTimestamp(date) };
  // A release that has no time zones takes the day's start in UTC.
  const start = new Date(`${date}T00:00:00Z`);
  if (Number.isNaN(start.getTime()) || start.toISOString().slice(0, 10) !== date)
    throw new TallyError(
      "invalid",
      "effectiveAt: as a string, it must be a day such as 2026-12-31",
      "effectiveAt",
    );
  return { effectiveAt: toExactTimestamp(start), effectiveDay: date };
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

function toLegs(legs: readonly LegByNumberOrName[]): pb.Leg[] {
  return Array.from(list(legs, "legs"), (leg) => {
    const { account, name, amount, currency } = only(LEG_FIELDS, leg as Leg & { name?: string }, "legs");
    const named = optional(text, name, "name");
    return {
      account: named === undefined ? account : (account ?? 0n),
      name: named,
      amount,
      currency: optional(text, currency, "currency"),
    };
  });
}

/** In protobuf an empty list would pass for legs that were left out, and a capture would take all of its hold. */
export function toOptionalLegs(legs: readonly LegByNumberOrName[] | undefined): pb.Leg[] {
  if (legs === undefined) return [];
  const given = toLegs(legs);
  if (given.length > 0) return given;
  throw new TallyError("invalid", "legs: must not be empty; give some, or leave them out", "legs");
}

export function toNewAccount(account: Partial<NewAccount>): pb.NewAccount {
  return {
    id: account.id ?? undefined,
    currency: optional(text, account.currency, "currency"),
    allowNegative: optional(flag, account.allowNegative, "allowNegative"),
    creditLimit: account.creditLimit ?? undefined,
    metadata: optional(text, account.metadata, "metadata"),
  };
}

export function toLimits(limits: Limits): Limits {
  const names = ["minBalance", "maxBalance", "blockDebits", "dailyDebits"] as const;
  const { minBalance, maxBalance, blockDebits, dailyDebits } = only(names, limits, "limits");
  return {
    minBalance: minBalance ?? undefined,
    maxBalance: maxBalance ?? undefined,
    blockDebits: optional(flag, blockDebits, "blockDebits"),
    dailyDebits: dailyDebits ?? undefined,
  };
}

/** Gathers a message's limits in one field. */
function withLimits<T extends Limits>({ minBalance, maxBalance, blockDebits, dailyDebits, ...rest }: T) {
  return { ...rest, limits: { minBalance, maxBalance, blockDebits: blockDebits ?? false, dailyDebits } };
}

export function fromAccount({ timestamp, state, ...rest }: pb.Account): Account {
  return { ...withLimits(rest), ...timestamped(timestamp), state: state as Account["state"] };
}

function toKey(key: TransferKey, field: string): TransferKey {
  const { payer, id } = object(key, field);
  return { payer, id: text(id, `${field}.id`) };
}

export function toTransfer(transfer: NewTransfer): pb.Transfer {
  const { id, legs, metadata, reference, reverses, effectiveAt, tags, force, upTo } = only(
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
    ...toDateFields(effectiveAt),
    tags: Array.from(list(tags ?? [], "tags"), (tag) => text(tag, "tags")),
    force: optional(flag, force, "force"),
    upTo: optional(flag, upTo, "upTo"),
  };
}

export function toHold(hold: NewTransfer, lifetimeMs: number): pb.Hold {
  const transfer = toTransfer(hold);
  if (transfer.effectiveAt !== undefined || transfer.force || transfer.upTo)
    throw new TallyError("invalid", "a hold has no effective date, and is neither forced nor a sweep");
  return { ...transfer, expiresInMs: toLifetime(lifetimeMs) };
}

export function toLifetime(ms: number): bigint {
  if (!Number.isFinite(ms)) throw new TallyError("invalid", "a hold needs a lifetime");
  return BigInt(Math.ceil(ms));
}

export function fromRecordedTransfer(found: pb.RecordedTransfer): RecordedTransfer {
  const { id, legs, metadata, reference, reverses, hold, tags, force, upTo } = found;
  const transfer = {
    id,
    legs,
    metadata,
    reference,
    reverses,
    effectiveAt: toBusinessDate(found.effectiveAt),
    tags,
    force,
    upTo,
  };
  return { transfer, receipt: fromReceipt(found), hold };
}

export function fromRecordedHold(found: pb.RecordedHold): RecordedHold {
  const { id, legs, metadata, reference, reverses, tags, captured } = found;
  const receipt = fromHoldReceipt(found);
  return {
    transfer: { id, legs, metadata, reference, reverses, tags },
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
  return {
    ...withLimits(change),
    time: toDate(change.timestamp),
    effectiveAt,
    expiresAt: toExpiry(change.expiresAt),
  };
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
  const { timestamp, payer = 0n, reason, account = 0n, amount } = message;
  const decline = reason === undefined ? undefined : { reason: reason as Reason, account };
  return { timestamp, time: toDate(timestamp), payer, decline, amount };
}

export function fromResult({ receipt, problem }: pb.TransferResult): Receipt | TallyError {
  return problem ? fromProblem(problem) : fromReceipt(receipt);
}

export function fromProblem(problem: pb.Problem): TallyError {
  return new TallyError(problem.code as ErrorCode, problem.detail, problem.field);
}

/** Whether it is the answer of a batch which a retry may take further. */
export function isCutShort(answer: StreamAnswer): boolean {
  // A problem with a field is that of an item which waits for an invalid one.
  const items = answer.results?.results ?? [];
  return items.some(({ problem }) => problem && !problem.field && fromProblem(problem).isTransient);
}
