package tallydb.client;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import tallydb.client.TallyException.Code;

/**
 * The legs of a capture or an adjustment. In protobuf an empty list would pass for legs that were
 * left out, and a capture would take all of its hold.
 */
final class OptionalLegs {
  /** It is known by its identity, so that no list of a caller's passes for it. */
  static final List<Leg> LEFT_OUT = Collections.unmodifiableList(new ArrayList<>());

  private OptionalLegs() {}

  static List<Leg> copyOf(List<Leg> legs) {
    return legs == LEFT_OUT ? legs : List.copyOf(legs);
  }

  static List<tallydb.v1.Leg> toMessages(List<Leg> legs) {
    if (legs.isEmpty() && legs != LEFT_OUT) {
      String detail = "legs: must not be empty; give some, or call `of` without them";
      throw new TallyException(Code.INVALID, detail, "legs");
    }
    return Messages.toLegs(legs);
  }
}
