# Bug 94: a flood during a fault ends in doubt

## How it showed

A client that is refused should hear `overloaded`, which says that nothing happened. In the simulator, 30,000 transfers are sent in 0.3 s, and
one of three leaseholders is then killed. These end as `outcome_unknown`:

| Each sync takes | No fault | The leaseholder dies | A range splits, and its lease moves |
|---|---|---|---|
| 1, 100 or 300 ms | | 0 | |
| 400 ms | 0 | 1,808 | |
| 500 ms | 0 | 7,952 | 0 |
| 600 ms | 0 | | 204 |
| 800 ms | 14,336 | | 8,774 |

The answer is true, and the books are right. The client must send each of those transfers again to learn its outcome.

## Cause

Admission control bounds how long a call waits to be taken, and how many are under way. It does not know a call's deadline, or how long what it
has taken will need. A failover or a split on slow disks uses up most of the deadline, and a commit that has begun cannot be refused.

## Still open

No fix was tried. A call could carry its deadline, and a node refuse what it cannot finish by then. That would not help the commits that were
under way when the fault began, which need a limit that shrinks as commits slow down. Reads still have no bulkhead.
[admission.md](admission.md) has the earlier attempts.

## Test

`known_issue_94_a_flood_gets_certain_answers_though_a_leaseholder_dies` in `crates/testing/sim/tests/floods.rs` is expected to fail.

## Cost

None.
