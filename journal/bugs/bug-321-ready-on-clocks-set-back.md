# Bug 321: after a restart on clocks that were set back, every node was ready and nothing was served

Found by: a tester of the manuals' promises (a model), on 05fafd51.

## How it showed

The time sources were set back by an hour, and all nodes restarted. Every `/readyz` was 200, every request was 503, and no alert had anything to fire on.

## Cause

A range refuses reads while its log is far ahead of the clock, and a node refuses writes at a time through which it has run before. Readiness knew of neither.

## Fix

Either is now the fact `clock_behind`, by the same two tests that refuse the requests. It fails `status` and the console, and has a metric and an alert.
`/readyz` is `clock_uncertain` if the node can stamp nothing, or if all of its ranges are ahead. See [health-judged-once.md](../health-judged-once.md).

## Test

"a restart on clocks that were set back", in `crates/io/server/console/test/hazards.js`, which failed without the fix. Its first version passed, since it took any moment at which no node was ready. It now checks the reason.
`no_node_is_ready_after_a_restart_on_clocks_that_were_set_back`, in `crates/testing/sim/tests/readiness.rs`, also sets them back into an idle time.

## Cost

After a quick restart, a node is not ready until its clock has left the last block of timestamps that it claimed. That is 1.1 s, or up to 4.1 s on a slow disk. It took no writes in that time before either.
