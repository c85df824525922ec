package tallydb.client;

import java.math.BigInteger;
import java.time.Instant;
import java.util.Map;

/**
 * The sum of all balances at one moment.
 *
 * @param totals by currency
 * @param digest of all history up to that time, in hex, if that was asked for
 */
public record Audit(
    long accounts, Map<String, BigInteger> totals, boolean balanced, Instant time, String digest) {}
