package tallydb.client;

import java.time.Instant;

/**
 * Which changes to follow. Consumers can share the work by giving spans of accounts that do not
 * overlap.
 *
 * @param after the {@code through} of the last page that was handled, or any past time. Null is the
 *     start of the books.
 */
public record FeedQuery(Instant after, long firstAccount, long lastAccount) {
  /** For all accounts, or for all of a tenant's. */
  public static FeedQuery after(Instant after) {
    return new FeedQuery(after, 0, 0xffff_ffff_ffff_ffffL);
  }

  public FeedQuery withAccounts(long firstAccount, long lastAccount) {
    return new FeedQuery(after, firstAccount, lastAccount);
  }
}
