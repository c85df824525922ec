# Bug 934: after partitions were added, first arrivals were out of order within a partition

Found by: a tester of clients and connectors (a model). 7d3d3572 has it.

One of two partitions took its share of a batch, and the other refused its own. A third partition was added. Six events then arrived for the first time in partition 0, behind later ones.

**Cause.** Each connection placed events by the count that the brokers then gave, though partitions can be a batch apart.

**Fix.** The count is a function of an event's timestamp, and is in the name's row before any event is placed by it. A process that finds another count at its start changes it only for events from 10 s after its takeover. No earlier owner has sent those, since it notices a takeover within a few seconds.
Changing the count in mid-run was the other option. A save whose outcome is unknown would then have had to hold up the events.

**Cost.** New partitions are used only after a restart, and a process connects to its brokers before it reads the feed. The row's new part is of format 14. Until that is finalized, the count is kept only within one process.

**What remains.** An earlier owner that goes on sending for over 10 s, and cannot read its name's row meanwhile, still uses the old count.

**Tests.** `an_event_that_may_have_been_sent_keeps_its_count`, and `tests/faults/events/new_partitions.py`. The tester's script held by luck when a page ended behind the large event, so this one pays in one atomic batch.
