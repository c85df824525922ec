package tallydb.client;

import java.time.Instant;
import java.util.Optional;

/**
 * The first and only outcome of a write.
 *
 * @param time when it took effect, or when the reason for declining it was true
 * @param decline empty if it took effect
 */
public record Receipt(long payer, Instant time, Optional<Decline> decline) {}
