package tallydb.client;

import java.util.List;

/**
 * A request to move some or all of what a hold set aside.
 *
 * @param id unless it is null, this makes the capture a transfer of the payer's
 * @param legs what to move, or none for all that is left of the hold
 * @param isFinal whether the rest is given back. Otherwise it stays held, and the capture needs an
 *     id.
 */
public record Capture(long payer, String hold, String id, List<Leg> legs, boolean isFinal) {
  public Capture {
    legs = List.copyOf(legs);
  }

  /** A final capture. */
  public static Capture of(long payer, String hold, Leg... legs) {
    return new Capture(payer, hold, null, List.of(legs), true);
  }

  public Capture withId(String id) {
    return new Capture(payer, hold, id, legs, isFinal);
  }

  public Capture withFinal(boolean isFinal) {
    return new Capture(payer, hold, id, legs, isFinal);
  }
}
