# Bug 498: a wrong table of regions could not be mended while nodes were down

It stopped writes, and lost nothing. The fix of [bug 493](bug-493-recovery-knows-no-regions.md) caused it, and a language model's review found it. No release has it.

## How it showed

The table is `[[1, 2], [3, 4], [5]]`, and nodes 4 and 5 are down. A leaseholder restarts with `[[1, 2, 3], [4], [5]]`. Its new commit rule committed by the old one, and from then on no entry could commit, since all live voters shared a region by it.
That included the entry that would put the true table back.

## Options

| Option | Verdict |
|---|---|
| Propose a changed rule only if the voters that answer could commit by it | If the new table is the true one, the range goes on committing in one region |
| The same, and refuse writes meanwhile | Decisions, ceilings and the last leader's entries still commit in one region |
| Give raft-rs the coarsest regions that both tables fit in | They can be one region, in which raft-rs commits by a majority alone |
| While the rule and the table differ, an entry must commit by both | Chosen |

## Fix

`crates/core/range/src/group/regions.rs` asks raft-rs what each set of regions would commit, and commits the lesser. A tenure begins with an entry, and only a tenure logs a rule. So a table by which nothing can commit is never logged.

## Cost

A range whose leader has such a table serves no reads either, until the stall makes it step down. A wrong table that was logged while the other voters were up still binds once they are down, as it must: a recovery relies on it.

## Tests

`a_wrong_table_can_be_mended_while_two_nodes_are_down` and `nothing_commits_in_one_region_of_a_table_that_is_yet_to_be_logged`, in `crates/testing/sim/tests/regions.rs`.
