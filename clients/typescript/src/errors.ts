/** The same as over HTTP, with `closed` for a client that has been closed. A later release may add more. */
export type ErrorCode =
  | "outcome_unknown"
  | "unavailable"
  | "overloaded"
  | "clock_uncertain"
  | "invalid"
  | "too_large"
  | "not_found"
  | "id_conflict"
  | "history_changed"
  | "fenced"
  | "unauthenticated"
  | "forbidden"
  | "closed";

const TRANSIENT: readonly ErrorCode[] = ["outcome_unknown", "unavailable", "overloaded", "clock_uncertain"];

/**
 * Why a call failed. A decline is no error: see `Receipt`.
 *
 * Only after `outcome_unknown` may the call have changed anything, or do so later. Send it again unchanged.
 */
export class TallyError extends Error {
  override readonly name = "TallyError";

  constructor(
    readonly code: ErrorCode,
    /** What happened, for people. */
    readonly detail: string,
    /** With `invalid`, the field at fault, such as `legs[1].amount`. */
    readonly field?: string,
  ) {
    super(`${code}: ${detail}`);
  }

  /** Whether the same request may succeed later. The client has already tried until its timeout. */
  get isTransient(): boolean {
    return TRANSIENT.includes(this.code);
  }
}

/** A node drops the fields that it does not know, so an older one's answer is not to what was asked. */
export function olderNode(sign: string, field: string): TallyError {
  const detail = `the node ${sign}, so it is older than this library. Upgrade the cluster first`;
  return new TallyError("invalid", detail, field);
}
