# What the directory needs, and that none of it needs the directory

## The problem

After a blackout every node needs the directory: for a lane of timestamps, for leave to rescue a stand-in, and to hear that a move has ended. So if the directory waits for anything that it alone can give, the whole cluster stops for good.
[Bug 296](bugs/bug-296-stale-denylist.md) and [bug 297](bugs/bug-297-damaged-directory-leader.md) were two such circles, and [bug 52](bugs/bug-52-directory-off-the-seeds.md) an earlier one. Each came with a feature that was sound by itself.

## The list

| To | The directory needs | Which comes from |
|---|---|---|
| Start | Its voters' stores open, or are given up | Each node alone. One that cannot open its store asks its peers, and not only the directory. **This was [382](bugs/bug-382-unopenable-store-in-blackout.md)** |
| | A clock | The time servers |
| Connect | Its voters' addresses | The seeds, the file `addresses`, hellos, and any peer's list of members |
| | Certificates | Files |
| | That no voter refuses another | The denylist, which has a version and travels in hellos. **This was 296** |
| Elect | A replica on every voter | A rescue, which for this one range asks nobody |
| | That its voters have met | Heartbeats, which go with no leader too |
| | To know that its own move has ended | The commit index, which is synced at each change of members, or else the old voter's log. That voter is refused only after a later entry has committed |
| Lead | Its voters' stores admitted | Its own log |
| | Timestamps | Lane 0, which is its own |
| | A leader that can read its rows | A lease transfer, to a voter that may have no lane and lack other ranges. **This was 297** |
| Answer | To read its own rows | The route that its node learns when the tenure opens |
| | That nodes find it | Their seeds, any peer that sends a frame, and its own greetings |

The reports that it answers carry no token. A grant of a lane is an entry in its own log.

Two things wait for every range, and so for the directory's answers, but the directory does not wait for them: the first opening of the table of lanes, and the roll call that makes a stand-in ready.

## How it is checked

The simulator had no denylist, since that lived in the server's sockets. Its logic is now in `tally_node`, and simulated machines trade hellos and refuse frames by it.
The simulator also mended every bad block within 20 s, which ended the circle of 297 before anything noticed.

The fault `ColdStart` decommissions a voter of the directory, recommissions it while others are down, and cuts all power at any moment of that. Up to a minority come back empty, and the winner of the directory's election may have a bad page.
The cluster must then settle with no order given and no block mended. `--cold-starts` adds the fault to a sweep, and `crates/testing/sim/tests/cold_starts.rs` has 32 such seeds and the scripted cases.

## A guess that was wrong

[Bug 209](bugs/bug-209-decommissioned-node-trusted.md) feared that a blackout just as a leaver's last move ends would leave a range waiting for a node that its peers refuse.
`a_blackout_at_any_moment_of_a_leavers_last_move_is_outlived` stages that at 20 moments, for the directory and for a range of data, with a slow voter and a stand-in. It passed before any fix.
A range of data is told by the directory that its joint configuration has ended. The directory calls a node decommissioned only once the new routes are stored, and those entries carry the commit of its own move to a majority.
