package tallydb.client;

/**
 * An account to open, with a balance of zero.
 *
 * @param allowNegative money enters the books from accounts that may go below zero
 */
public record NewAccount(long id, String currency, boolean allowNegative) {
  /** An account in USD that may not go below zero. */
  public NewAccount(long id) {
    this(id, "USD", false);
  }
}
