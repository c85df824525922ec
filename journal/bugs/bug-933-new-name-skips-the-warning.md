# Bug 933: after a restore, a new name skipped the warning about lost events

Found by: a tester of clients and connectors (a model). 7d3d3572 has it.

A sink had a payment that the restored books lacked, and its address was written differently there. The first run said to choose a new name, with the old cluster's cursor. That went on with no word of the restore.

**Cause.** Only a saved name with the same subscription was checked against the history. A new name never was, whether it started at the beginning, at `--since` or at a parent's cursor.

**Fix.** `crates/io/events/src/start.rs` has one rule for all: a start before a gap's end needs a `--cursor` of this history, which the warning offers. The history is checked before the subscription, and one message says both.
A new name's sink may have been fed by any cluster that ran after its start, so the warning names the earliest parting among those gaps.

**Cost.** In books that have ever been restored or recovered, a new name that starts at the beginning is refused once, even if its sink is new.

**Tests.** `a_new_name_crosses_a_gap_only_with_a_cursor_of_this_history`, `a_name_that_has_another_use_hides_no_restore`, and `tests/faults/events/moved_sink.py`.
