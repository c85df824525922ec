# Health is judged once

## The problem

Six bugs (317 to 322) had one cause. `status`, `/readyz`, the console and the metrics each decided for themselves what was well, and each hazard had been taught to only some of them.
Bugs 152 and 167 were earlier cases. An operator who believes the wrong one takes the next node down.

## What we chose

- A node works out the facts about itself in one place, `crates/core/node/src/node/status.rs`. `/readyz` and `tallydb_ready` show them, and its report to the directory carries them.
- `crates/io/server/src/assessment.rs` judges the cluster from those reports. `status` and the console both show that, in the same words. A hazard that the directory names, such as a region with a majority, reaches both.
- Only what is reported changed. What sets `was_ready`, which gates votes, is the same condition as before.

## What we did not choose

| Option | Why not |
|---|---|
| The console asks every leaseholder, as `status` does | That is a call for each range at each poll, and a dead leaseholder would hold the page up for 0.8 s. It goes by the reported ends of the leases, so it can be 3 s later than `status` in seeing that a range has no leader |
| `status` asks each node's `/readyz` | The operator's machine may not reach the HTTP ports, and a node that is draining is no hazard |
| `/readyz` waits until the directory has heard that the node is ready | Readiness would rest on the directory. Instead a node reports a change at its next heartbeat, and `status` asks again for up to a second before it says that a node is behind. So a script may run `status` as soon as `/readyz` answers |
| A node with no replica is ready while the directory answers it | It is still a good gateway while only the directory is down. After a report that fails, it asks up to eight other ranges |
| A node is not ready if any of its ranges is ahead of its clock | One such range would take all five of its nodes out of the load balancer. That fails `status` and fires `ClockBehind`. `/readyz` fails if all of them are, or if the node can stamp nothing |
| `/readyz` fails while a restore keeps the ranges shut | `restore` must be run again through those nodes, perhaps behind a load balancer. `status` and the console fail |

## Test

`crates/io/server/console/test/hazards.js` stages ten hazards on real processes, and asks all four, with the console in Chromium.
