package tallydb.client;

import java.time.Instant;
import java.util.List;

/**
 * Something that committed. docs/developers/change-feed.md says which fields each kind has, and the
 * others are null.
 *
 * @param kind only a "transfer" moves money. Skip any kind that you do not know.
 */
public record Change(
    String kind,
    Instant time,
    Long payer,
    Long account,
    String id,
    List<Leg> legs,
    String metadata,
    String reference,
    Transfer.Key reverses,
    Instant effectiveAt,
    String hold,
    Instant expiresAt,
    String currency,
    Boolean allowNegative,
    Long creditLimit) {}
