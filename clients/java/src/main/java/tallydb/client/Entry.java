package tallydb.client;

import java.time.Instant;
import java.util.List;

/**
 * What one transfer did to one account. From {@code metadata} on, the fields are the transfer's,
 * and are null or empty unless it has them and details were asked for.
 *
 * @param balance the balance afterwards
 * @param hold the id of the hold that it captures
 */
public record Entry(
    long payer,
    String id,
    long amount,
    long balance,
    Instant time,
    String metadata,
    String reference,
    Instant effectiveAt,
    List<Leg> legs,
    Transfer.Key reverses,
    String hold,
    List<String> tags) {}
