# Admission by delay

**Decision.** Each limit on work under way is the work that lately finished within a target delay. A standing queue is held to 20 ms.

**Status.** In use. It builds on [admission.md](admission.md).

**Prior art.** Little's law; the congestion window of BBR; CoDel.

## The problem

A count is a rate times a delay, so a fixed count is right at one rate only.

- 2,048 commits for an account, at 20 ms each, are 100,000 a second. A hot payer that was offered 150,000 committed 80,000, with its node's thread 42% busy.
- 4,096 calls in a standing queue are a few milliseconds on a fast node, and most of a second on a starved one.
- Limits four times as wide had been tried, and collapsed under overload.

## What was chosen

A *window* is the most work that finished within one period, and loses an eighth of that in each period in which less did. If work takes less than a period, more finishes in a period than the window holds, so it grows.
If work takes longer, it shrinks. There is no gain to tune, and no latency to sample.

| Window | Period | Least | Most |
|---|---|---|---|
| One account's commits | 60 ms, and three round trips to the farthest peer | 2,048 | 16,384 |
| Prepares that are queued at other nodes | The same. It is twice the window of all the node's commits | 4,096 | 32,768 |
| The calls that a turn takes | 8 ms | 1,024 | 8,192 |

The old counts are the least sizes, so slow disks and cold bursts are served as before. A rejection does not count as finished, or a storm of redirects would open every window. Commit wait does not count as delay.

A queue still absorbs a second of burst before it counts as standing, because a few large batches make such a queue and deserve no refusal. It is cut to 20 ms after the turn has taken its calls.
Cutting it first would refuse everything on a node whose turns take longer than that.

## Options

| Option | Verdict |
|---|---|
| Judge the delay against the least that a commit has taken, as TCP Vegas does | Not built. A commit within one range is much quicker than one across regions, so the least says little. The heartbeats' round trip is used |
| Smaller least sizes: 512 prepares, and 256 calls a turn | Five nodes on three cores, offered 108,000 a second, committed about as many. The p99 of the five seconds afterwards was 197 ms against 1,248. But a cold cluster refused 2% of 40,000 a second, where the old sizes refused none. One run each |
| Turns of at most 256 calls, for quicker rounds in a burst | The hostile mix had a p99 of 203 ms, against 208 |
| A period of 33 ms for commits | Offered 800,000 a second on 16 cores, a commit spent 137 ms in replication against 237, and 250,000 committed against 265,000. One run each. It would leave a hot payer, whose commits take up to 30 ms, no room |

## What it did

The machine was shared, the data was on `tmpfs`, the builds had no link-time optimisation, and every answer was checked. **Each row is one run,** of the standard mix with `tallydb bench --surge`.

| Cores | Build | Offered/s | Commits/s: mean; worst second | `outcome_unknown` afterwards | Seconds with a p99 over 50 ms afterwards |
|---|---|---|---|---|---|
| 3, for the nodes | f52805e6 | 88,000 | 33,000; 8,000 | None | All six that were watched |
| | Windows, the short standing queue and [the rule for splits](bugs/bug-195-overload-feeds-itself.md) | 88,000 | 73,000; 50,000 | None | 5 |
| | And one round of syncs | 108,000 | 61,000; 20,000 | None | 2 |
| 29, with the generator | With nearly all the changes up to f9ac3ba0 | 700,000 | 484,000; 406,000 | None | 1 |

Those 29 cores held 350,000 a second. More commit under overload, because reads and writes share each turn equally, and so most of what is refused is reads. On three cores the three changes were not measured apart.
By itself, the window on one account took [a hot payer](hot-payers.md) from a median of 467 ms to 19.

## The hostile mix

Its p99 at 37,500 a second is still about 150 ms, on 29 cores. It is 37 to 51 ms in the seconds that have no burst, and 110 to 200 in the others. One run on 16 cores, by the kind of transfer, in ms:

| | Between bursts: p50, p99 | In a burst |
|---|---|---|
| No pocket | 12, 30 | 31, 96 |
| Credits a pocket | 15, 61 | 90, 213 |
| Debits a pocket | 14, 60 | 98, 226 |

A commit waits under 2 ms for admission on average, so admission is not the cause. The node's thread is half busy at the mean rate, and a burst is four times that. So each round of replication slows down,
and [a contended pocket](scarce-money.md) needs several. Reads of the past take a fifth of the processor time. Placement also chases the hot spots, with two to five changes a second. What that costs was not measured.

## What is left

- On three cores, commits fell by two thirds for some seconds in two runs of three. The cause was not found.
- Under overload, what is admitted still takes 100 to 350 ms at the median, and up to a second.
