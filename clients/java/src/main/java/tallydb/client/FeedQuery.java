package tallydb.client;

import java.time.Instant;

/**
 * Which changes to follow. Consumers can share the work by giving spans of accounts that do not
 * overlap.
 *
 * @param cursor that of the last page that was handled. If this and {@code since} are null, the
 *     feed starts when the books began.
 * @param since in place of a cursor: only changes later than this
 */
public record FeedQuery(String cursor, Instant since, long firstAccount, long lastAccount) {
  private static final long LAST_ACCOUNT = 0xffff_ffff_ffff_ffffL;

  /** For all accounts, or for all of a tenant's. */
  public static FeedQuery from(String cursor) {
    return new FeedQuery(cursor, null, 0, LAST_ACCOUNT);
  }

  /** The same, for a consumer that has no cursor yet. */
  public static FeedQuery since(Instant since) {
    return new FeedQuery(null, since, 0, LAST_ACCOUNT);
  }

  public FeedQuery withAccounts(long firstAccount, long lastAccount) {
    return new FeedQuery(cursor, since, firstAccount, lastAccount);
  }

  FeedQuery following(ChangePage page) {
    return new FeedQuery(page.cursor(), null, firstAccount, lastAccount);
  }

  boolean hasSpan() {
    return firstAccount != 0 || lastAccount != LAST_ACCOUNT;
  }
}
