package tallydb.client;

import java.time.Duration;
import java.util.List;

/**
 * A request to give a hold new totals, or a new lifetime, or both. It happens once for its id.
 *
 * @param legs the new totals, with what has been captured so far. An empty list is invalid: {@link
 *     #of(long, String, String)} keeps the totals.
 * @param lifetime how long it is to last from now, or null to keep its expiry
 */
public record Adjustment(long payer, String hold, String id, List<Leg> legs, Duration lifetime) {
  public Adjustment {
    legs = OptionalLegs.copyOf(legs);
  }

  /** An adjustment that keeps the totals, and so needs a lifetime. */
  public static Adjustment of(long payer, String hold, String id) {
    return new Adjustment(payer, hold, id, OptionalLegs.LEFT_OUT, null);
  }

  public static Adjustment of(long payer, String hold, String id, Leg... legs) {
    return new Adjustment(payer, hold, id, List.of(legs), null);
  }

  public Adjustment withLifetime(Duration lifetime) {
    return new Adjustment(payer, hold, id, legs, lifetime);
  }
}
