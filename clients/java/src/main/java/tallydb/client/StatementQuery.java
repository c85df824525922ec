package tallydb.client;

import java.time.Instant;

/**
 * Which of an account's entries to list.
 *
 * @param after only those that are later than this, unless it is null
 * @param through only those that are no later than this, unless it is null
 */
public record StatementQuery(long account, Instant after, Instant through) {
  /** All of them, newest first. */
  public static StatementQuery of(long account) {
    return new StatementQuery(account, null, null);
  }

  public StatementQuery between(Instant after, Instant through) {
    return new StatementQuery(account, after, through);
  }
}
