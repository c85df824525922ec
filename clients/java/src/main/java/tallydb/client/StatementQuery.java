package tallydb.client;

import java.time.Instant;
import java.time.LocalDate;

/**
 * Which of an account's entries to list, and how.
 *
 * @param after only those that are later than this, unless it is null
 * @param through only those that are no later than this, unless it is null
 * @param details whether each entry has its transfer's metadata, reference and effective date
 * @param effectiveThrough only the transfers that are dated up to this day, unless it is null
 */
public record StatementQuery(
    long account,
    Instant after,
    Instant through,
    boolean oldestFirst,
    boolean details,
    LocalDate effectiveThrough) {
  /** All of them, newest first, without details. */
  public static StatementQuery of(long account) {
    return new StatementQuery(account, null, null, false, false, null);
  }

  public StatementQuery between(Instant after, Instant through) {
    return new StatementQuery(account, after, through, oldestFirst, details, effectiveThrough);
  }

  public StatementQuery withOldestFirst(boolean oldestFirst) {
    return new StatementQuery(account, after, through, oldestFirst, details, effectiveThrough);
  }

  public StatementQuery withDetails(boolean details) {
    return new StatementQuery(account, after, through, oldestFirst, details, effectiveThrough);
  }

  public StatementQuery withEffectiveThrough(LocalDate effectiveThrough) {
    return new StatementQuery(account, after, through, oldestFirst, details, effectiveThrough);
  }
}
