package tallydb.client;

import java.time.Instant;
import java.time.LocalDate;
import java.util.List;

/**
 * Something that committed. docs/developers/change-feed.md says which fields each kind has, and the
 * others are null.
 *
 * @param kind only a "transfer" moves money. Skip any kind that you do not know.
 * @param isFinal whether this capture ended its hold, and gave back what was left of it.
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
    Boolean isFinal,
    Instant expiresAt,
    String currency,
    Boolean allowNegative,
    Long creditLimit,
    String name,
    List<String> tags,
    boolean force,
    boolean upTo,
    LocalDate through,
    Limits limits) {}
