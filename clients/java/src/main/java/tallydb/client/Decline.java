package tallydb.client;

/**
 * The ledger's final "no". To try again, use a new id.
 *
 * @param account the account that the reason is true of
 */
public record Decline(Reason reason, long account) {
  public enum Reason {
    INSUFFICIENT_FUNDS,
    UNKNOWN_ACCOUNT,
    ACCOUNT_FROZEN,
    ACCOUNT_CLOSED,
    CURRENCY_MISMATCH,
    OVERFLOW,
    TOO_MANY_HOLDS,
    UNKNOWN_HOLD,
    HOLD_CAPTURED,
    HOLD_VOIDED,
    HOLD_EXPIRED,
    REFERENCE_TAKEN,
    EXCEEDS_ORIGINAL,
    BATCH_DECLINED,
    EXCEEDS_HOLD,
    TOO_MANY_CAPTURES,
    ACCOUNT_NOT_EMPTY,
    PERIOD_CLOSED,
    LIMIT_EXCEEDED,
    /** A reason that is newer than this library. */
    OTHER
  }
}
