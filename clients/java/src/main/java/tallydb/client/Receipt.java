package tallydb.client;

import java.time.Instant;
import java.util.Optional;

/**
 * The first and only outcome of a write.
 *
 * @param time when it took effect, or when the reason for declining it was true
 * @param decline empty if it took effect
 * @param expiresAt for a hold that was placed or adjusted: when it expires, by the lifetime that it
 *     was given then
 * @param amount for a sweep that committed: what it moved
 */
public record Receipt(
    long payer,
    Instant time,
    Optional<Decline> decline,
    Optional<Instant> expiresAt,
    Optional<Long> amount) {
  /** The receipt of a write that is neither a hold nor a sweep. */
  public Receipt(long payer, Instant time, Optional<Decline> decline) {
    this(payer, time, decline, Optional.empty(), Optional.empty());
  }
}
