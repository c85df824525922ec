# Bug 98: a relayed call that was overtaken is turned away

Found by: the simulator's scenarios, on other world seeds.

## How it showed

`a_chain` failed on 4 of 48 world seeds, and on 8 of 32 after an unrelated change. A few requests took 51 to 91 ms, against a limit of 50.

## Cause

To take no call twice, a leaseholder took a relay's ids only in rising order. So it interrupted a call whose frame had been overtaken by the next.
Along a chain of broken links the retry took several trips of four hops, and a read of the past first tried every follower.

## Fix

The leaseholder keeps an anti-replay window of each relay's last 128 ids (`node/src/net/replay_window.rs`).

## Test

`a_leaseholder_takes_a_relayed_call_that_a_later_one_has_overtaken`, which failed without the fix on each of six world seeds. `a_chain` now passes on all of 64.

## Cost

Some bytes for each relay.

## Attempts to break it

In the simulator, bursts of up to 433 calls overtook each other on a relay's link, half of all frames came twice, and the relay restarted in the middle.
Every payment committed once, and none took over 34 ms.
