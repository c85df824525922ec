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
