# Bug 392: over a slow detour a snapshot never ends

Found by: the fixer of [bug 383](bug-383-snapshot-on-a-slow-link.md) (a model), as what that left open.

## How it showed

In the simulator, an empty node could reach a range's leader only through a third node. With either link of that path at 100 KB/s, it had no replica of 5 MB after 200 s.

## Cause

A snapshot is kept past 3 s of silence only while bytes come straight from its sender. On a detour they come from the node in between, or have yet to reach that node.

## Fix

A snapshot's chunks begin at 4 KiB, and double while they are answered within 100 ms of the quickest answer (`crates/core/node/src/replicas/snapshot/chunk_size.rs`). So no chunk blocks a link for long, whether on a detour or not.
They never shrink, so that load cannot starve a repair. The receiver's throttle now pays for a chunk's true size.

That alone passed neither test. Three parts, each with one record of 16 KB, still block such a link for half a second, and it then counts as broken. A node that had no path left sent its frames over the link that really was broken, and so lost a chunk.
It now keeps its last detour (`crates/core/node/src/net/links.rs`), if that has lasted three heartbeats.
To keep any detour sent the votes of a node that had been paused round a link that worked, which an existing scenario showed.

## Cost

A large snapshot takes eight round trips to reach its full chunks. If the node in between dies just as the broken link heals, frames can go to it until the news of that link has aged, which takes a second.
Records are not cut, so a detour must still carry one record of each part in 3 s.

## Tried and failed

Until a frame has arrived, nothing says whose it is. So a node to which a frame was slow to come kept all the snapshots that it was receiving, for up to 120 s, and told its neighbours to keep theirs. Each step then showed another cause.
The table says whether the snapshot arrived, in cells of three and of five nodes. Each row adds to those above it.

| Change | Why | First link slow | Last link slow |
|---|---|---|---|
| Those notices | | Yes with five | No with five |
| The receiver answers by way of the node whose frame is arriving. A node that finds no path keeps its last detour | News of links waits behind a chunk, and the blocked link counts as broken | Yes with both | Yes with three, no with five |
| After slow frames, a snapshot waits as long again | The small frames that pile up behind the chunks take over 3 s to cross | Not with both, on 12 world seeds of 12 | Yes with both, on all 12 |

Why the last step undid the first case was not found. Only the last detour was kept. The rest lets any slow link in a cell put off the retry of a lost snapshot.
Not counting a busy link as broken was built too. It did not help, and frames would wait behind a trickle where they now go round it.

## Test

`a_snapshot_takes_a_detour_whose_last_link_is_slow` and `a_snapshot_takes_a_detour_whose_first_link_is_slow` failed without the fix. A link that is both broken and bypassed slowly was not staged on real processes.
