package tallydb.client;

/**
 * An account's limits. One that is null is not set. A write that would break one is declined,
 * unless it is forced.
 *
 * @param minBalance no debit or hold may take what is available below this
 * @param maxBalance no credit may take the balance above this
 * @param blockDebits whether every debit, hold and capture is declined. Credits go on.
 * @param dailyDebits no debit or hold may take the day's debits, together with all that is held,
 *     above this
 */
public record Limits(Long minBalance, Long maxBalance, boolean blockDebits, Long dailyDebits) {
  public static final Limits NONE = new Limits(null, null, false, null);

  public Limits withMinBalance(long minBalance) {
    return new Limits(minBalance, maxBalance, blockDebits, dailyDebits);
  }

  public Limits withMaxBalance(long maxBalance) {
    return new Limits(minBalance, maxBalance, blockDebits, dailyDebits);
  }

  public Limits withBlockDebits(boolean blockDebits) {
    return new Limits(minBalance, maxBalance, blockDebits, dailyDebits);
  }

  public Limits withDailyDebits(long dailyDebits) {
    return new Limits(minBalance, maxBalance, blockDebits, dailyDebits);
  }
}
