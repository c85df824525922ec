package tallydb.client;

/**
 * An account to open, with a balance of zero.
 *
 * @param allowNegative money enters the books from accounts that may go below zero
 * @param creditLimit how far below zero it may go. To open it again, give the same.
 */
public record NewAccount(
    long id,
    String currency,
    boolean allowNegative,
    long creditLimit,
    String metadata) {
  /** An account in USD that may not go below zero. */
  public NewAccount(long id) {
    this(id, "USD", false);
  }

  /** An account with no credit limit and no metadata. */
  public NewAccount(long id, String currency, boolean allowNegative) {
    this(id, currency, allowNegative, 0, null);
  }

  public NewAccount withCreditLimit(long creditLimit) {
    return new NewAccount(id, currency, allowNegative, creditLimit, metadata);
  }

  public NewAccount withMetadata(String metadata) {
    return new NewAccount(id, currency, allowNegative, creditLimit, metadata);
  }
}
