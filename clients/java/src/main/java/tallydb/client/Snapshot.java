package tallydb.client;

import java.time.Instant;
import java.util.Map;

/**
 * Balances at one moment.
 *
 * @param balances by account. Accounts that did not exist then are left out.
 */
public record Snapshot(Map<Long, Long> balances, Instant time) {}
