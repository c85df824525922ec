package tallydb.client;

import java.time.Instant;
import java.util.List;

/**
 * One capture of a hold.
 *
 * @param id its own, or else the hold's
 */
public record RecordedCapture(String id, List<Leg> legs, Instant time) {}
