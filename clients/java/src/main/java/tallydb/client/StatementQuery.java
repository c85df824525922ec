package tallydb.client;

import java.time.Instant;
import java.time.LocalDate;

/**
 * Which of an account's entries to list, and how.
 *
 * @param after only those that are later than this, unless it is null
 * @param through only those that are no later than this, unless it is null
 * @param details whether each entry has its transfer's legs, metadata and more
 * @param effectiveThrough only the transfers that are dated up to this day, unless it is null
 * @param effectiveAfter only those that are dated after this day, unless it is null
 */
public record StatementQuery(
    long account,
    Instant after,
    Instant through,
    boolean oldestFirst,
    boolean details,
    LocalDate effectiveThrough,
    LocalDate effectiveAfter) {
  /** One with no first day. */
  public StatementQuery(
      long account,
      Instant after,
      Instant through,
      boolean oldestFirst,
      boolean details,
      LocalDate effectiveThrough) {
    this(account, after, through, oldestFirst, details, effectiveThrough, null);
  }

  /** All of them, newest first, without details. */
  public static StatementQuery of(long account) {
    return new StatementQuery(account, null, null, false, false, null);
  }

  public StatementQuery between(Instant after, Instant through) {
    return new StatementQuery(
        account, after, through, oldestFirst, details, effectiveThrough, effectiveAfter);
  }

  public StatementQuery withOldestFirst(boolean oldestFirst) {
    return new StatementQuery(
        account, after, through, oldestFirst, details, effectiveThrough, effectiveAfter);
  }

  public StatementQuery withDetails(boolean details) {
    return new StatementQuery(
        account, after, through, oldestFirst, details, effectiveThrough, effectiveAfter);
  }

  public StatementQuery withEffectiveAfter(LocalDate effectiveAfter) {
    return new StatementQuery(
        account, after, through, oldestFirst, details, effectiveThrough, effectiveAfter);
  }

  public StatementQuery withEffectiveThrough(LocalDate effectiveThrough) {
    return new StatementQuery(
        account, after, through, oldestFirst, details, effectiveThrough, effectiveAfter);
  }
}
