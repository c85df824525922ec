package tallydb.client;

import java.time.Instant;
import java.util.List;
import java.util.Optional;

/**
 * A hold, the outcome of placing it, and what has become of it.
 *
 * @param captured what has moved, all together
 */
public record RecordedHold(
    Transfer transfer,
    Receipt receipt,
    State state,
    List<Leg> captured,
    List<RecordedCapture> captures) {
  /** As in its receipt. */
  public Optional<Instant> expiresAt() {
    return receipt.expiresAt();
  }

  public enum State {
    HELD,
    CAPTURED,
    VOIDED,
    EXPIRED,
    DECLINED,
    /** A state that is newer than this library. */
    OTHER
  }
}
