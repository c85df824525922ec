# Bug 392: over a slow detour a snapshot never ends

Found by: the fixer of [bug 383](bug-383-snapshot-on-a-slow-link.md) (a model), as what that left open.

## How it showed

In the simulator, an empty node could reach a range's leader only through a third node. With either link of that path at 100 KB/s, it had no replica of 5 MB after 200 s.

## Cause

A snapshot is kept past 3 s of silence only while bytes come straight from its sender. On a detour they come from the node in between, or have yet to reach that node.

## Still open

It takes a broken link, and a detour on which 1 MiB needs over 3 s. Nothing is lost, and no answer is wrong. The range lacks that replica until either link is mended.

## Tried and failed

Until a frame has arrived, nothing says whose it is. So a node to which a frame was slow to come kept all the snapshots that it was receiving, for up to 120 s, and told its neighbours to keep theirs. Each step then showed another cause.
The table says whether the snapshot arrived, in cells of three and of five nodes. Each row adds to those above it.

| Change | Why | First link slow | Last link slow |
|---|---|---|---|
| Those notices | | Yes with five | No with five |
| The receiver answers by way of the node whose frame is arriving. A node that finds no path keeps its last detour | News of links waits behind a chunk, and the blocked link counts as broken | Yes with both | Yes with three, no with five |
| After slow frames, a snapshot waits as long again | The small frames that pile up behind the chunks take over 3 s to cross | Not with both, on 12 world seeds of 12 | Yes with both, on all 12 |

Why the last step undid the first case was not found. None of this was kept: it changes how all frames are routed, and lets any slow link in a cell put off the retry of a lost snapshot.
Not counting a busy link as broken was built too. It did not help, and frames would wait behind a trickle where they now go round it.

Untried: small chunks on a detour. No frame would then block a link for long, which is behind all of these causes. The receiver's throttle would have to stop paying for a whole chunk each time.

## Test

`known_issue_392_a_snapshot_takes_a_detour_whose_last_link_is_slow` and `known_issue_392_a_snapshot_takes_a_detour_whose_first_link_is_slow` are expected to fail. It was not staged on real processes.
