# Holds, and changing a busy account

**Decision.** A hold is a reservation in the payer's row, with the timestamp at which it lapses. Expiry is a comparison of timestamps, and writes nothing.

**Status.** In use.

**Prior art.** Card authorisation and capture; TigerBeetle's two-phase transfers with timeouts.

## The problem

A hold must end exactly once, and its expiry must look the same from every snapshot, on any replica, whenever
it is asked. Expired money must be spendable without a sweeper having run. And a transfer that meets no hold
should cost what it did before.

## Where a hold is kept

Only the last option was built. The others were dropped on paper.

| Option | Why not |
|---|---|
| A second account for held money, and a sweeper | The hold moves `balance`. Until the sweeper commits, declines are untrue and snapshots disagree with the clock. |
| A total in the row, and a row for each hold | It has no limit on holds. But a debit that does not fit, and every read of `available`, must then scan rows that may be in another range. |
| Totals in the row by rounded expiry | It bounds the row for any number of holds, but a hold no longer expires when it was told to. |
| **A list in the row** | |

A row lists its *reservations*: amount, commit timestamp, and the timestamp at which it lapses
(`types/src/reservation.rs`). What is available at `t` is a function of the row's version at `t` and of `t`. So
expiry is not an event: nothing is written, and followers, old snapshots and SQL agree because they do the same
sum. The next write drops what has lapsed.

The price is that each version repeats the list, at about 20 bytes a hold, which at first limited an account to 1,024.
[many-holds.md](many-holds.md) tells how an account now keeps more than 16.

## One ending

Placing, capturing and voiding are three transactions with three records, which gives each its retries. Capture and
void both release the reservation, and the row lets only one release be undecided at a time.

Sharing one record between capture and void would have made them exclusive for free. But a capture that was declined,
because the payee was frozen, would then have used up the void too.

A transaction commits at the highest of its rows' timestamps, so the payer's row cannot enforce the expiry alone.
Every operation of a capture carries the deadline. That left the coordinator, its claims and its recovery untouched.

Two more races come from clocks. Timestamps on a row need not rise in order of arrival, so a transfer from a fast
clock can spend a hold's money after its expiry, and a capture from a slow one then arrive with a timestamp before
it. Admitting the first therefore raises the row's floor to the expiry. And a strong read is stamped in the future,
so it could show an expiry that a later read does not. Its reply waits out the expiry, as it would a version.

Each of these was taken out in turn, on b1f4057, to see what would notice:

| Without | Scenarios that fail in `sim/tests/holds.rs` | Of 300 random seeds |
|---|---|---|
| One release at a time | 2 | 36 |
| The deadline on the payee's leg | 1 | 7 |
| The wait for an expiry that a read shows | 1 | 4 |
| The raised floor | 1 | **0**: only its scenario guards it |

## Freezing a hot merchant

A freeze changes the row's value, which every leg expects, so transfers needed no new check. But it needs the row
to itself, and a hot row is never idle. Now newcomers wait behind an exclusive waiter, and waiters go again oldest first.

That was not enough. An attempt gives way after 5 ms if it waits for a younger one, which is what ends deadlocks, and a
freeze kept doing so. It has only one operation, and so cannot be in a deadlock. It no longer gives way.

In the simulator, with 5 ms hops, ε of 20 ms, and 1,000 credits a second that go on for 2.5 s after the freeze is sent:

| | The freeze's timestamp, after it was sent | The slowest payment |
|---|---|---|
| No queue | 2,544 ms: when the load ended | 50 ms |
| A queue, but it gives way | 2,635 ms: the same | 135 ms |
| **Both** | 124 ms | 83 ms |

The first version of that scenario had 1 ms hops, and passed even when the freeze could give way.

On five real nodes, with one account credited 15,000 times a second, 20 freezes took 142 ms at the median and 251 ms
at most, and no transfer failed. That was a debug build on a machine with a load average over 100 on 32 cores, so it
shows only that it works.

A `Put` queues in the same way, but one in a transaction still gives way, since it may hold other rows. Since then
both have come under one rule; see [convoys.md](convoys.md).

## What a plain transfer pays

A row without reservations is encoded exactly as before, so nothing grew on disk or on the wire, and there is no new
message, allocation or look-up. Under callgrind, one tenure committing a two-leg transfer, serving five reads and
encoding and decoding the replies took 32,253 instructions on a5fad5d, and 32,921 with holds: 2.1% more, of that layer
alone. The effect on a whole cluster was not measured.
