package tallydb.client;

import java.time.Instant;
import java.util.Optional;

/**
 * The first and only outcome of a write.
 *
 * @param time when it took effect, or when the reason for declining it was true
 * @param decline empty if it took effect
 * @param expiresAt for a hold that was placed: when it expires, by the lifetime that it was first
 *     given
 */
public record Receipt(
    long payer, Instant time, Optional<Decline> decline, Optional<Instant> expiresAt) {
  /** The receipt of anything but a hold that was placed. */
  public Receipt(long payer, Instant time, Optional<Decline> decline) {
    this(payer, time, decline, Optional.empty());
  }
}
