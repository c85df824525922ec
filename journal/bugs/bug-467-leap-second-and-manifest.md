# Bug 467: a leap second's announcement, and RocksDB's manifest

Both were found by reading.

## An announcement silenced every time server for a day

**Cause.** Chrony's status is `Insert second` or `Delete second` for all of the day that ends with a leap second, unless its sources smear it. A time server took any status but `Normal` for a failure. So 42 minutes into that day, ε passed its limit of 500 ms on every node.

| Option | Why not, or at what cost |
|---|---|
| Serve through the leap | True time steps by a second, which no interval covers. Commits on either side could be misordered |
| Smear it ourselves | Every server would have to hear of it before the smear begins. One that heard late, or heard a false announcement, would step |
| Fall silent only for a minute | A node that hears no server would carry its narrow interval across the step |
| **Fall silent for the last 90 minutes** | Nodes stop serving for the last 48 of them |

**Fix.** The bound is good until the leap, so it is given until 22:30 UTC. In 90 minutes every interval widens by 1.08 s, which is twice the default limit. It is also withheld for a day's first minute, if chrony still announces a leap.
Sources that smear remain the way to have no outage, and the runbook says so.

**Test.** `a_leap_second_takes_the_bound_away_only_around_its_midnight`, on chrony's reports. No real chrony was taken through a leap.

## The manifest could outgrow its limit

RocksDB replaces a manifest that is past its size limit only once it has grown to six times its compacted size, and our spare of it is written whole at each change. `crates/io/storage-disk/src/engine/rocks.rs` now has it replaced once it has doubled.
No store of that many files was made to test this.
