package tallydb.client;

import java.time.Instant;
import java.util.List;

/**
 * One page of the change feed.
 *
 * @param changes oldest first
 * @param through the cursor. Store it to the nanosecond with whatever you make of this page, and
 *     resume after it.
 */
public record ChangePage(List<Change> changes, Instant through) {}
