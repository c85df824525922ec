package tallydb.client;

import java.time.Instant;
import java.time.LocalDate;
import java.util.List;

/**
 * A request to move some or all of what a hold set aside.
 *
 * @param id unless it is null, this makes the capture a transfer of the payer's
 * @param legs what to move. An empty list is invalid: {@link #of(long, String)} takes all.
 * @param isFinal whether the rest is given back. Otherwise it stays held, and the capture needs an
 *     id.
 * @param over whether a final capture may exceed the hold, as for a tip
 * @param force this and the next three are as in a {@link Transfer}
 */
public record Capture(
    long payer,
    String hold,
    String id,
    List<Leg> legs,
    boolean isFinal,
    boolean over,
    boolean force,
    String metadata,
    Instant effectiveAt,
    LocalDate effectiveDay) {
  public Capture {
    legs = OptionalLegs.copyOf(legs);
  }

  /** A capture whose business date, if it has one, is a moment. */
  public Capture(
      long payer,
      String hold,
      String id,
      List<Leg> legs,
      boolean isFinal,
      boolean over,
      boolean force,
      String metadata,
      Instant effectiveAt) {
    this(payer, hold, id, legs, isFinal, over, force, metadata, effectiveAt, null);
  }

  /** A capture within the hold, with the hold's metadata. */
  public Capture(long payer, String hold, String id, List<Leg> legs, boolean isFinal) {
    this(payer, hold, id, legs, isFinal, false, false, null, null);
  }

  /** A final capture of all that is left of the hold. */
  public static Capture of(long payer, String hold) {
    return new Capture(payer, hold, null, OptionalLegs.LEFT_OUT, true);
  }

  /** A final capture of these legs. */
  public static Capture of(long payer, String hold, Leg... legs) {
    return new Capture(payer, hold, null, List.of(legs), true);
  }

  public Capture withId(String id) {
    return new Capture(
        payer, hold, id, legs, isFinal, over, force, metadata, effectiveAt, effectiveDay);
  }

  public Capture withFinal(boolean isFinal) {
    return new Capture(
        payer, hold, id, legs, isFinal, over, force, metadata, effectiveAt, effectiveDay);
  }

  public Capture withOver(boolean over) {
    return new Capture(
        payer, hold, id, legs, isFinal, over, force, metadata, effectiveAt, effectiveDay);
  }

  public Capture withForce(boolean force) {
    return new Capture(
        payer, hold, id, legs, isFinal, over, force, metadata, effectiveAt, effectiveDay);
  }

  public Capture withMetadata(String metadata) {
    return new Capture(
        payer, hold, id, legs, isFinal, over, force, metadata, effectiveAt, effectiveDay);
  }

  public Capture withEffectiveAt(Instant effectiveAt) {
    return new Capture(
        payer, hold, id, legs, isFinal, over, force, metadata, effectiveAt, effectiveDay);
  }

  public Capture withEffectiveDay(LocalDate effectiveDay) {
    return new Capture(
        payer, hold, id, legs, isFinal, over, force, metadata, effectiveAt, effectiveDay);
  }
}
