# Bug 178: a range stopped committing for seconds when it promoted a learner

Found by: the simulator's seeds.

## How it showed

With no fault in force, a range entered joint consensus and then committed nothing for over five seconds. Clients got no outcome. With `--stores`, that was seed 13000570 of f7ef9afc,
and seed 9501974 of a trial build for [bug 144](bug-144-earlier-try-takes-over.md#comparing-eras-before-a-stray-is-dropped). Both had tiny entries, a round trip of 20 ms and 3 ms of jitter. Lost stores played no part.

## Cause

A learner was promoted while it lacked up to 256 entries. The next commit needs it if the range had one voter, or if another voter is behind. Those entries could take seconds:

- A follower's reorder buffer held only appends that were over 256 entries behind the commit index. Nearer than that, each append that overtook another was rejected, and the leader sent
  its window again. In both seeds the last entries came at about 80 a second.
- The entries may be large. On a link of 1 MB/s that reordered nothing, a payment waited 4.8 s for them.

After three seconds the leader stepped down, which made it worse. In one seed it was the only possible leader, and had to sit out its back-off. In the other its successor was short of space,
had truncated its log, and had to send snapshots first.

## Fix

- The reorder buffer holds any early append that has a committed entry (`range/src/group/reorder.rs`).
- Once a learner is otherwise ready, the leader notes its commit index, and promotes the learner only when it has that entry (`range/src/leader/admin.rs`).

## Test

In `crates/testing/sim/tests/sizes.rs`:

| Test | Fails without |
|---|---|
| `a_follower_catches_up_to_the_end_though_appends_overtake_each_other` | The first part |
| `a_promotion_stops_no_payment_though_the_last_entries_are_large_and_the_link_is_slow` | The second |
| `a_promotion_stops_no_payment_though_appends_overtake_each_other` | Both. Either is enough |

Each passes on 32 world seeds. Any fix gives a seed another run, so the two seeds were replayed with the first part turned on only from just before the stall. Both then passed.

## Cost

By reading:

- A move of a busy range takes one more round of replication to the learner.
- After a lost frame, a follower that is behind the commit index asks for the missing entries up to 20 ms later.
- A replica may hold 128 early appends for that long, and not 32.

A promoted learner can still lack what was logged during its last round, up to 256 entries. On a link that barely keeps up with the range, a commit that needs it waits for those.
To wait until it lacks nothing would never end under load.

## Attempts to break it

On real processes, 38 moves under load all completed, nine of them with the new node killed and restarted as the move began. The balances matched 150,045 acknowledged transfers, and the replicas agreed.
That was on plain loopback, so appends that overtake each other and slow links were not tried.
