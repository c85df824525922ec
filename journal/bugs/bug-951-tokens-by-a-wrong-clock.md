# Bugs 951 and 952: tokens went by one node's wrong clock

**Found by** a tester of operators' tools (a model).

**How they showed.** One node's sources were a day behind, and its clock was in quarantine. An expired token paid through it (951). A rotation through it ended both tokens on every other node (952).

**Cause.** The server read the raw interval, which knows nothing of the quarantine, both to judge an end and to count the ends that it stored.

**Fix.** Stored ends are counted from the directory's clock. Each node reads that clock with the tokens, and carries it on by uptime. The machine's time is no longer used.
`tallydb token` also goes on to the next address after `clock_uncertain`.

**Cost.** One more call to the directory from each node each second. See [the design](../withdrawing-trust.md).

**Tests.** `a_token_ends_by_the_directorys_time_whatever_the_nodes_clock_says`, and `tests/faults/trust/tokens_by_a_quarantined_clock.py` for both.
