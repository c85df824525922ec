# Bug 498: a wrong table of regions cannot be mended while nodes are down

**Open.** It stops writes, and loses nothing. The fix of [bug 493](bug-493-recovery-knows-no-regions.md) caused it, and a language model's review found it.

The table is `[[1, 2], [3, 4], [5]]`, and nodes 4 and 5 are down. A leaseholder restarts with `[[1, 2, 3], [4], [5]]`. Its new commit rule commits by the old one, and from then on no entry can commit, since all live voters share a region by it.
That includes the entry that would put the true table back. Before, mending the files was enough. Now one of the two nodes must return, or an operator must recover.

The test is `known_issue_498_a_wrong_table_can_be_mended_while_two_nodes_are_down`.

A leaseholder could propose a changed rule only if the voters that answer could commit by it. That alone is not enough: if the new table is the true one, the range would go on committing in one region.
So it must also refuse writes while it holds a rule back. That is not built.
