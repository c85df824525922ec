package tallydb.client;

import java.time.Instant;
import java.util.List;

/**
 * One page of the change feed.
 *
 * @param changes oldest first
 * @param through no change at or before this is still to come
 * @param cursor store it with whatever you make of this page, and resume from it
 */
public record ChangePage(List<Change> changes, Instant through, String cursor) {}
