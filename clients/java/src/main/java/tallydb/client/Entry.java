package tallydb.client;

import java.time.Instant;

/**
 * What one transfer did to one account.
 *
 * @param balance the balance afterwards
 */
public record Entry(long payer, String id, long amount, long balance, Instant time) {}
