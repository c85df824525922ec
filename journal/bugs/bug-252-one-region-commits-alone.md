# Bug 252: one region committed alone

Found by: a tester of the manuals' promises (a model). 05fafd51 has it.

The first fixes inferred regions from round trips, and are gone. [The last section](#regions-are-declared) has the fix that stands.

## How it showed

Ten nodes lay in three regions, with two, two and one of each range's votes. After region B had been cut off for a minute, A had three. A then acknowledged a payment alone, and the payment was lost with A.

## Cause

Placement knew zones, and not regions. A repair took any zone with the fewest votes. So did decommissioning, and nothing checked an operator's move.

## Fix

The directory keeps the least round trip between each two zones (`crates/core/directory/src/distances.rs`), and groups the zones at a gap in those (`crates/core/directory/src/regions.rs`).
Where no region has half of the zones, neither placement nor an order gives one half of a range's votes. The range keeps its silent voters instead.
A region that has a majority already fails `status`, and loses a vote as soon as another region has a node for it.

These designs were rejected by reasoning, and not built:

| Design | Why not |
|---|---|
| The grouping that chooses the home of leases | It follows the latest reports, so the outage that starts a repair changes it |
| A fixed distance between regions | Zones that are all about that far apart would be grouped by noise |
| Least round trips that never rise | A lab begins in one place, and is spread out afterwards |
| The least of a sliding window | A node that is slow for longer than the window leaves its region |

So round trips rise only while the stored ones show no regions and the latest ones do.

The first version left three gaps:

| Gap | What closed it |
|---|---|
| Heartbeats measure a zone only once it has a replica, so a sixth zone could give its region a third vote. Two zones with no range in common were never measured against each other | A node pings one node of each zone that its heartbeats do not reach (`crates/core/node/src/health/zone_timer.rs`), and an unmeasured zone gets no vote. Empty heartbeats would have needed no new message, but they make two nodes each other's witnesses |
| A founder that never reported had no zone, so five zones counted as four | It counts as a zone of its own that was never measured |
| Three slow zones of five in one place looked like regions | There, round trips do not rise if each has grown by just the sum of its two ends' delays |

That last rule first held for every cluster. A tester of the fix (a model) then moved one zone of a cluster in two regions to a third. It passed for slow, and a payment was lost as before.
Round trips cannot tell the two apart, so such a zone now counts as moved: `a_zone_that_leaves_one_of_two_regions_is_a_third_until_it_is_close_again`.

## Test

`two_regions_serve_without_the_third_however_long_one_of_them_was_away`, in `crates/testing/sim/tests/slow_and_far.rs`. `crates/core/directory/tests/scenarios/regions.rs` has new directory leaders,
slow and unmeasured zones, decommissioning, orders, nine zones, and equal distances. `tests/faults/recoveries/one_region_commit.py` first had ten nodes, and often passed with the bug, since a repair could go to the far region too. With nine it was broken in 4 runs of 4 before the fix, and held in 2 of 2 with it.

## Cost

While a region is away, a range has three or four live voters where it had up to five. A region's last node cannot be decommissioned until it has a successor.
A cluster of five zones or more that are not all close has one more directory row for each pair of zones, which is a new variant in stored format 11.
In a cluster of five zones or more, a node sends ten pings a second to each zone in which it shares no range.

## Zones that move

A second tester (a model) lost region B, and rebuilt its zone 3 in C. By its least round trips, zone 3 was then close to both the silent zone 4 and zone 5. That made one region of three zones, and so no regions at all, and A got a third vote.

The fault was that the regions followed the least round trips wherever those led, although they mix old places with new. Regions that have lasted now change in one way only.
Any other grouping, or none, puts them *in doubt*, which is stored, and no vote changes zones meanwhile. The doubt ends once every pair of zones has fresh round trips that show the same for ten seconds (`directory/src/distances/regrouping.rs`).
A zone that is a shortcut between two others has nodes in two places, and keeps the doubt up. What all of one zone's round trips have risen by is taken off, so that a slow zone stays in its region.

| Rejected, on paper | Why |
|---|---|
| Keep the old regions while a zone is silent | They say that C has one zone, and would give it a third vote |
| Forget the moved zone's round trips to silent zones | Round trips do not say which of two zones moved, and a zone with a node in each region has no silent neighbour |

`no_moves_and_outages_of_zones_lead_placement_to_give_a_region_a_majority` generates moves, outages and new directory leaders. It and three scripted tests beside it fail without this, and so does `tests/faults/recoveries/zone_rebuilt_elsewhere.py`.
Its seed 187 then showed a zone that came back elsewhere getting a vote before it had been measured again. Now no vote enters a zone that lacks fresh round trips.
Seed 290 had a running zone jump in the second in which placement decided, which no rule can see. So a zone that moves is now silent for five seconds first.
The cost is one more kind of directory row. And a zone that is gone for good must get a node again before any vote changes zones, if another has moved, or new zones have given a region most of them.

The same tester decommissioned a lost zone of B. That left A with two zones of four, so the rule ended and A got a third vote. Three regions that have lasted are now kept until one has *more* than half of the zones.
To keep them for ever would leave no way to gather a cluster in one region by adding zones there. The test is `three_regions_stay_apart_when_one_comes_to_have_just_half_of_the_zones`, and the case `tests/faults/recoveries/lost_zone_decommissioned.py`.

## Only closeness is evidence

A third tester (a model) found three more ways, which `tests/faults/recoveries/regions_regrouped.py` stages. Each earlier fix had added a case, so this one began with the invariant:
**no change of voters adds to a region's majority, while there are three regions or more and none has more than half of the zones.**
A short round trip proves that two zones are close. A long or missing one proves nothing, since any fault makes one. So a limit may be added on suspicion, but is lifted only on proof.

| What broke that | Fix |
|---|---|
| A recovery forgot that a region with just half of the zones was being kept apart | That needs no memory any more, and holds for every cluster of four zones or more. To carry a row over would not have helped where the directory is lost, nor after a restore |
| A detour round a broken link was stored as a least round trip, and split its region | A detour is no reading (`crates/core/directory/src/distances/readings.rs`). Two zones that were never measured against each other may share a region |
| So was a slow link, which no node reports as broken | Measuring afresh raises a round trip only if one of its ends has come closer to some zone, and the two no longer lie alike to the rest. All rise only if that shows no regions |
| A real shortcut passed for a zone in two places, so the doubt never ended | That rule is gone. A zone in two places only joins two regions, which is safe unless it leaves none. To find none, each node must bear it out |
| One node of zone 5 that lay in A made A three zones of five, with no shortcut | The same |
| A cluster that was spread out around a hub passed for slow zones | That rule is gone too. The two give the very same reports, so one must lose: now the slow zones wait for their repair. A doubt ends without the silent zones once most zones are close |
| A cluster was spread out while a zone was silent, whose old round trips still linked all the others | Old round trips that fresh ones disprove are left out. What remains gives *tentative* regions, which keep votes from moving, and are not stored |
| An order was obeyed in the seconds before the regions had lasted | It waits |
| A voter whose zone had become known since the last review counted in no region | Any zone without a region counts in all |

All but the last have a test in `crates/core/directory/tests/scenarios/regions.rs` that failed before the fix. `no_upsets_lead_placement_to_give_a_region_a_majority` generates broken and slow links, slow zones, shortcuts, hubs, lost directories,
and zones that move, join and leave. It found the last row, at seed 572 of 600.

Two tests were replaced. One demanded a repair on exactly the hub's reports. The other gave a zone of one node two places, and now has a node in each.

A second fixer (a model) read all this, and ran more seeds:

| Found | What was done |
|---|---|
| The second test had been dropped because it now failed: a zone that was close to two regions joined them, and lifted every limit | It is back, as `a_zone_that_is_close_to_two_regions_lifts_no_limit`. The zones that end a doubt must all be close to each other, and not just linked |
| The first replacement is as strict on safety, but no longer demands the repair while three zones are slow | That stays, since no rule can pass both it and the hub's test |
| At seed 1163 a zone moved and then became slow, and the doubt ended with it in its old region | While no zone is seen to have moved, a slow zone keeps the doubt from ending in the regions that the least round trips show. To keep it from ending at all left seed 1287 in doubt for good |
| At seed 1396 two regions 12 ms apart came to count as one, beside two others. A majority that a moved zone had made then had nowhere to go | Nothing. `status` fails until a further region has a node |

The costs: three slow zones of five in one place, or two of four, put off repairs across zones until most are quick. A cluster of two, one and one zones, or three, two and one, now keeps its largest region to two votes,
so its commits cross regions, and `status` fails if the others lack the nodes. While every link between two zones is broken, neither gets a vote from another zone.

## A cluster's first voters

`init` and `recover` know no distances. A recovery keeps each range's voters, but a learner or a leaver that alone had the best log took the place of the first lost voter, in whichever region.
It is now a sixth voter, so that no region has more than half, and placement drops the right one without copying anything. The directory's holder is added in the same way.
`a_learner_that_alone_survives_gives_its_region_no_majority`, in `crates/testing/sim/tests/recoveries/regions.rs`, fails without that.

The seeds are the first voters of a new cluster, and `init` can measure nothing, since no node runs yet. If most of them lay in one region, it committed alone until placement had moved a vote.
Now the leaseholder of a blank cluster takes no write, and begins no restore, unless the directory's last answer allowed that (`crates/core/directory/src/first_voters.rs`). An order to split waits too, since only an unsplit range knows that the whole cluster is blank.
The directory allows it at once if each zone has one seed. Otherwise it waits until the zones that answer have been measured, and neither a region nor a zone has a majority that it should not have.

`seeds_that_are_mostly_in_one_region_take_no_commit` was expected to fail, and now passes. `any_seeds_come_to_take_a_first_write_but_never_with_a_majority_in_one_region` draws 160 layouts.
`tests/faults/recoveries/seeds_in_one_region.py` is broken on c8883fb3, and holds now.
The cost is that wait, and a flag in each answer to a report. A new cluster whose other regions have no node to spare takes no write until they have.

| Rejected, on paper | Why |
|---|---|
| The first ranges stay shut until they are measured | They see only the seeds, and a range that is shut cannot move a vote |
| A range stops whenever its region is seen to have a majority | Adding a node would stop a serving cluster for as long as its data takes to copy |

## What the inference left

- In two regions of three and two zones, a slow zone of the three looks like a third region until it is quick again. If it is lost meanwhile, it keeps its votes.
- A recovery that has lost the directory forgets the least round trips. A zone that is slow ever since, or since it joined, counts as a region of its own, and so its true region can get a third vote.
  A zone in a fourth, distant region gives the very same reports. `known_issue_252_a_zone_that_is_slow_ever_since_a_recovery_stays_in_its_region` shows it.
- A cluster that has data, and gains a region, commits in its old ones until placement has moved the votes. So does one whose first write came before the other regions' nodes had joined.
- After a recovery the seeds are the directory's voters, wherever they lie, until placement moves them. It has none of the users' data.
- A zone that moves to a place of its own passes for slow, and stays in its old region. That can keep another zone from being decommissioned, or a later doubt from ending.
- A zone that moves takes its votes along, and no round trip shows that it has come to lie beside zones that are all silent or slow.
- In a range of three voters, a learner that alone survives still takes a lost voter's place. Its zone may then have two votes, until placement moves one.

## Regions are declared

Four rounds of patches had left that list, and the wait for the first write had caused [bug 442](bug-442-blank-cluster-holds-its-write.md). There were two causes.
A far zone and a slow one give the same reports, so no rule can tell them apart. And only placement kept regions apart, which acts some time after the seeds, a recovery or a moved zone have made a majority.

So every node now has the setting `regions`, and the rule is in the commit itself: with three regions or more, an entry commits once a majority has it, in two regions (`crates/core/range/src/geography.rs`).
Placement keeps its limits, on the declared table. The distances, their rows, the pings and the directory's permission for a first write are deleted. Round trips only make `status` print a note.

### What raft-rs does

The rule is raft-rs 0.7's group commit. This is from its source (`quorum/majority.rs`, `tracker.rs`, `raft.rs`):

| raft-rs | So |
|---|---|
| It commits the lower of the majority's index, and the best index in a second group. Each half of a joint configuration must pass | A well placed range pays nothing, and a move never lowers the bar |
| A member's group outlasts terms. A new member has none, and none is stored | Groups are assigned when a replica opens, which a snapshot also makes it do, after each change of members, and when a zone becomes known. An election needs nothing |
| With one known group and a voter in none, it waits for every voter | That is the safe side. Each frame says its sender's zone, so a voter that has acknowledged anything has a group |
| With all voters in one group, it uses a plain majority | The rule needs help there. See below |

### A range whose voters share a region

Such a range must commit alone, or it could never move a vote. The design that this began from held only a blank cluster's first write, and let older data commit alone until its first move.
But then the promise has an exception that lasts as long as the data takes to copy, which a recovery or a new table can bring about. So the range refuses every write, prepare and restore, and the merge of a neighbour into it, which would drop that neighbour's replicas in other regions.
A leader also makes no move that would leave its live voters in one region, whatever the directory asks.

That would stop a serving cluster that declares three regions at once. So with two regions placement now keeps one vote of each range in the second, and a cluster can gain regions in two steps with no stop.

| Rejected, on paper | Why |
|---|---|
| Count a voter of unknown zone in the leader's region | After a restart with both outside voters down, the leader would commit its predecessor's last entries alone |
| Store no zones | Five seeds in one region, of which two die before a restart, could then never commit the move of a vote. That is bug 442 again. A node keeps them in the file `zones` |
| Put the table in the directory's rows | The directory's own range needs it before it can read them, and a recovery loses them |
| Refuse a peer that has another table | No table could be changed without stopping every node |
| Let a doubt fail `status` | A slow link would fail it for a wrong reason, and so would every lab that declares regions and sets no distances |

### Tests

`crates/testing/sim/tests/regions.rs` has restarts, seeds, moves and new tables, and `the_loss_of_a_region_with_a_majority_loses_no_commit` a recovery. `three_nodes_of_one_region_commit_nothing_alone` runs real nodes.
Seven in ten of the simulator's random clusters now have regions, most of them badly placed on purpose. After each step it checks that every applied entry has been synced in two regions (`crates/testing/sim/src/invariants/regions.rs`).

Four parts were switched off in turn: the group commit, the refusal of writes, the check of a move, and the stored zones. One or two of the scenarios failed each time.
Without the group commit, so did at least 6 of the first 24 random seeds.
One random run never took a write. Its nemesis had decommissioned both nodes outside the seeds' region, and its orders to undo that seem to have been lost. It now leaves those nodes alone.

The directory's tests of slow zones, hubs, detours and doubts went with the inference, since no round trip reaches placement now. Those of outages, orders, leavers and generated upsets remain, on a declared table.

### Cost, and what is left

- Every node needs the setting, and a table that is wrong is believed.
- A range with a majority in one region waits for another at each commit, and stops if its voters there are all down.
- Of two regions, the last vote in either stays with a lost node until the table changes.
- While tables differ, a leaseholder whose own has fewer than three regions commits by a majority, once [its range has logged that](bug-493-recovery-knows-no-regions.md). `status` fails meanwhile.
- The directory commits alone while all its voters share a region. It has the tokens, which no recovery keeps anyway.
