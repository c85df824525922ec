package tallydb.client;

import java.time.Instant;

/**
 * What one transfer did to one account. The last three are the transfer's, and are null unless it
 * has them and details were asked for.
 *
 * @param balance the balance afterwards
 */
public record Entry(
    long payer,
    String id,
    long amount,
    long balance,
    Instant time,
    String metadata,
    String reference,
    Instant effectiveAt) {}
