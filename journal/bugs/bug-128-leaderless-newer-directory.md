# Bug 128: a newer directory without a leader kept callers from the revived one

Found by: a run of random recoveries.

## How it showed

In one of 300 random recoveries with extra crashes and orders to decommission, a node that was up never reported, and `status` said to start it. The
survivors had revived the directory while three voters of a newer one were down, against the runbook. Those three then returned. The accounts were served.

## Cause

Three voters that have restarted need a fourth, and the other two were on the revived branch. The revived directory does not resume while most voters of a
newer one have their replicas. So neither gives way, and the revived one keeps its older generation.

A route cache keeps the newer descriptor, and drops a leader that is no member of it. So a redirect or a greeting that named the revived directory's leader
was thrown away. A search asks other nodes only by chance, one seed in each round, and cannot look the directory up in itself.

## Fix

A search now probes a leader that a redirect or a greeting names, even if the cache refuses that route. After two seconds, a search for the directory
also asks the nodes that are no members, in turn. Either takes at most every other probe. The cache believes a node that answers as the leaseholder, as it did before.

Which directory goes on is the operator's choice. `status` used to ask for a restore. It now names the three nodes, on which `--trust-disk` lets the newer
directory elect a leader. The revived one is then dropped, with any tokens and orders that only it had. No transfer is lost.

## Test

`callers_that_know_a_newer_directory_with_no_leader_reach_the_revived_one`, for clients and nodes, and `status_says_how_to_give_a_newer_directory_its_leader`,
in `crates/testing/sim/tests/survivors.rs`.

## Cost

While the directory has no leader, a caller that waits for it sends up to twice as many probes.

## Tried and failed

Following redirects alone. If no voter of the newer directory is on the revived branch, none has a leader to name.

## Attempts to break it

- `status`'s advice was followed in 76 simulated runs, with the three nodes restarted in any order and up to 15 s apart. Each cluster became whole.
- With the directory of 30 nodes down for 40 s, each node gave about four redirects a second. `tally-sim scale --nodes 30 --ranges 10` counts the same messages as before the fix.
- The test had lost its check that the accounts are served. It has that again.
