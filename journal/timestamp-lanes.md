# Each boot stamps in a lane of its own

## The problem

No two commits may share a timestamp, whatever the clocks say. A timestamp's ten low bits named its node, and the node logged the blocks of time that it had used. A volume that is rolled back takes those
blocks with it, and [bug 27](bugs/bug-27-forgotten-reads.md) proves that the node cannot always tell. [Boot tokens](boot-tokens.md) make every reboot count as a possible rollback. But a store that had forgotten used to wait for
a roll call of every range. With that rule after every reboot, one range with no majority stops the writes of all the others: a prototype of boot tokens failed
`a_range_takes_writes_after_a_blackout_though_another_has_no_majority`, and did the same on real nodes.

## The design

The low bits name a *lane*, and a new store gets one that nobody holds (`range/src/lane_table.rs`, `node/src/store_guard/lanes.rs`). The roll call is still needed, but only to free the old lanes, and nobody waits for it.

| Question | Answer |
|---|---|
| How does the directory write before any lane is granted? | Its range keeps lane 0, and each tenure stamps above that range's log |
| Who is a lane's holder? | A random *ticket* in the store's record, drawn with each new store id. The request rides on every report, so a lost reply costs no second lane |
| When is a lane free? | When a later store of the same node has caught up in all that node's ranges, after a roll call. The bound is the highest timestamp in any range's log |
| What about a late request from a store that is gone? | It can take a lane, which its successor then frees. It frees only lanes of lower generations |
| A new cluster, an upgraded one, a recovered one? | One path. The table begins closed, and the directory opens it above the result of one roll call. So timestamps that named a node are below every lane's bound |
| A restore? | The table is in no backup. Restored ranges stamp above what they were given, as before |
| A cluster of one? | It grants itself lanes, like any other |
| A machine that reboots in a loop while some range is down? | Beyond four lanes it gets more only while half are free |

## Options

**Grants as rows of the directory** would have touched only one crate. But the directory reads its rows as of a timestamp, and waits for that to pass. After one write from a fast clock it
loads nothing until that time has come, as the scenarios in `unique_timestamps.rs` show by ten minutes. Every rebooted node would have waited too. A command in the range's log needs no clock.

**Lanes that expire,** each granted for an interval of timestamps, need no roll call and no argument about replaced processes. They were not built. A directory that is down for longer than the interval would stop all writes,
a lane could not be used again until its interval had passed, and a row whose floor is far ahead would have to wait for the directory.

**Twelve bits** would give 400 nodes nine blackouts with a range down, where ten give one. But a node could then give out 244,000 timestamps a second, and not 976,000, before they run ahead of its clock.
Running out only brings back the wait that every new store had before, so it is shown in `status` and alerted on.

**Freeing the lanes of a decommissioned node** was left out. Such a node can come back with its lane, and no range has admitted a successor that would stop it. Its lane is freed when its id is used again.

## What the reasoning and the tests found

- **A staging record did not log its timestamp.** If none of a transaction's rows is in its coordinator's range, a prepare can be on its way while every range answers the roll call, and commit above the bound.
  The old roll call had the same hole. It was found by reading, and has no scenario. The staging record's entry now carries the timestamp.
- **A store must not ask before a leader has vouched for it.** Until then it takes any other store for its predecessor, and raises its generation. It could so outlive the store that had freed its lane. A node with no replica therefore has no lane, and
  still counts as fit, or placement would never give it one.
- The first bound was the highest timestamp in any log, with the directory's and blank ranges'. A new cluster's lanes then began at its founding, and a lone node whose clock stepped back by a minute refused all writes
  (`a_lone_node_that_restarts_on_a_slow_clock_repeats_no_timestamp`). Neither kind of range has a commit in a store's lane, so they are left out.
- A node that joined a new cluster became ready a second later than the founders, since it asked for its ranges only once a second. `a_node_that_is_gone_for_good_is_replaced` then failed on all of 33 world seeds,
  because placement had begun before its setup ended. A node that waits for its lane or its ranges now asks every 30 ms, for its first 64 tries. In the simulator, founders had their lanes 0.12 s after their ranges had confirmed them.

## Checks

`crates/testing/model-check/src/lanes.rs` runs the real table, with two nodes, two ranges, two reboots, stores that run on when replaced, and any clock. No timestamp commits twice in 797,735 states with two lanes, or in 20,785,946 with three.
The larger takes 97 s, so `make test` has it with one reboot. A store that keeps its lane, a bound from before its admission, a bound with no roll call, and freeing later stores' lanes each give a tie.

The simulator checks after every step that a lane is granted only once its holder has been replaced, and above all its commits, and that no two attempts commit at one timestamp. Half of its seeds have only two lanes for each node.
`Bug::LaneFreedWithNoBound` is caught by a scenario. No seed failed of 300 with `--stores`, 300 with lying clocks, reboots and old disks, and 150 with both. In 99 of those 750 a lane was granted again.
The first form of the invariant failed five seeds, as far as I could tell wrongly: it went on counting a replacement machine as a holder after the machine that it had replaced was back.

## What remains

The model lets a replaced store commit nowhere once its node's ranges have admitted its successor. In the code, a replaced process that still runs could be given a replica by nodes that have never met that successor.
It changes lanes as soon as the directory answers it. A tie would need it to lead that range first, while its old lane, which is the last to be granted again, has a new holder that stamps in the same microsecond. No scenario stages that.

## Attempts to break it

The [rounds of rollbacks and wrong clocks](boot-tokens.md#attempts-to-break-it) gave no tie. Ten real nodes in two cells then had six blackouts while one cell lacked a machine. The other cell took writes after each,
and once an empty node stood in, 1,013 lanes were free again. With the directory's cell stuck, four nodes of the other cell rebooted in turn. Each said that it waited for a lane, and the fifth took the writes.
Lanes were not made to run out on real nodes.
