package tallydb.client;

import java.math.BigInteger;
import java.time.Instant;
import java.util.List;
import java.util.Map;

/**
 * The sum of all balances at one moment.
 *
 * @param totals by currency
 * @param digest of all history up to that time, in hex, if that was asked for
 * @param groups the classes of a trial balance, in order of prefix, and last the accounts that have
 *     no name
 */
public record Audit(
    long accounts,
    Map<String, BigInteger> totals,
    boolean balanced,
    Instant time,
    String digest,
    List<Group> groups) {
  /**
   * One class of accounts in a trial balance.
   *
   * @param prefix null for the accounts that have no name
   * @param totals by currency
   */
  public record Group(String prefix, long accounts, Map<String, BigInteger> totals) {}
}
