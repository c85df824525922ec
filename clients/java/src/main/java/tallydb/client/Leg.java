package tallydb.client;

/**
 * One account's part in a transfer.
 *
 * @param amount in minor units, such as cents. It is negative for a debit.
 */
public record Leg(long account, long amount, String currency) {
  /** A leg in USD. */
  public Leg(long account, long amount) {
    this(account, amount, "USD");
  }
}
