package tallydb.client;

import java.util.List;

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
