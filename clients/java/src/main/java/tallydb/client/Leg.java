package tallydb.client;

import java.util.Objects;

/**
 * One account's part in a transfer.
 *
 * @param amount in minor units, such as cents. It is negative for a debit.
 * @param name in a request, the account's name in place of its number, which is then 0
 */
public record Leg(long account, long amount, String currency, String name) {
  /** A leg in USD. */
  public Leg(long account, long amount) {
    this(account, amount, "USD");
  }

  public Leg(long account, long amount, String currency) {
    this(account, amount, currency, null);
  }

  /** A leg in USD, for the account that has this name. */
  public static Leg named(String name, long amount) {
    return named(name, amount, "USD");
  }

  public static Leg named(String name, long amount, String currency) {
    return new Leg(0, amount, currency, Objects.requireNonNull(name, "name"));
  }
}
