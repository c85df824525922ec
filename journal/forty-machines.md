# Forty machines

**Decision.** Borrow separate machines only for the questions below: first ten and their load machines, and then forty, once.

**Status.** Ten machines ran, and the forty only [later](ten-and-forty.md). Ten nodes of 05fafd51 carried 500,000 transfers a second for 15 s, at a commit p99 of 51 ms. The switch `--no-relays` and the changes to the checker that are described below were never released.

## What one machine cannot say

On one machine, five nodes share 32 cores and one disk. [That disk is the limit](long-runs.md#it-is-the-disk) from about 280,000 transfers a second, and a packet costs almost nothing there.
Four hundred nodes form a cluster on it, but it runs short of processor time at 200 transfers a second. Every figure from separate machines is of an old build.

| Question | Smallest cluster that answers it | Must; aim |
|---|---|---|
| What rate of the standard mix holds for five minutes at a commit p99 of 50 ms, on 60 million accounts? | 40 machines of 8 cores | 600,000 a second; 1,500,000 |
| Does the rate of uniform transfers grow with machines that each have their own disk and network? | 10 of them, against all 40 | 80% for each node; 95% |
| At that rate, what do a wide clock, a merchant that is split off and moved, a paused leaseholder, and a zone that is lost and returns do? | 40 | No transfer fails |
| Do 400 nodes carry the design load, with 5,000 separate connections, and through the same faults? | 40, with ten nodes on each | p99 of 50 ms; 30 |
| Does the rate hold once the disks are well filled? | 40 | 85% of an empty store's; 95% |
| How long would a backup and a restore of 3 TB take on 400 nodes? | 40, and arithmetic | 30 minutes each; 10 |

Ten machines come first, to find what limits the rate while there is time to change it. Four hundred separate machines could not be had, and are not tried.

## Guesses, before the runs

- **The merchant will limit the standard mix.** At 600,000 a second, one row on one node takes 180,000 credits a second, and more machines do not help it.
- **Packets will limit 400 nodes.** A client with a connection of its own sends 170 requests a second, so each is a packet. That is 21,000 a second to each machine, before the nodes' own.
- **The checker will not hold the long run.** Five minutes are a billion answers, or about 24 GB. It gathers them on one machine and needs twice that again, where a disk has 32 GB.

## What ten machines showed

Each figure is one short run, on shared virtual machines of 8 cores. The summaries are in [results/scale/ten](../benchmarks/results/scale/ten).

**The merchant was no limit at these rates,** so the first guess was not borne out. At 500,000 a second it took 150,000 credits, and no node's thread was over 73% busy.
Alone it took 180,000, and none was over 55%.

**The hosts seem to decide the tail.** The standard mix had a p99 of 165 ms at 200,000 a second, while one machine lost 3.5 cores to its host, and of 56 ms at 350,000 a minute later.

**Pacing halves the packets.** With `--send-every 2ms`, a node sent one packet on each of its 24 links in each interval, or 12,000 a second. Without it, and at a lower rate, it sent 25,000.
The generator's tick went from 1 to 2 ms too, and no rate was run both ways, so the gain in latency is not known.

### Relays

Forty nodes would use relays, so I forced them on in the ten. That build was c026c3ca, with the checker below and a lower threshold. The direct run is of 05fafd51, twelve minutes earlier.

| | Transfers/s | p50, p99, ms | Packets a second from a node | Its thread, at most |
|---|---|---|---|---|
| Direct, every 2 ms | 500,000 | 22, 51 | 12,000 | 73% |
| Relayed, every 3 ms | 400,000 | 39, 185 | 6,000 | 80% |

One machine lost 2.7 cores in the relayed run, so trust the median more than the tail. In its first second, just after a restart, 1,515 transfers failed. Its warm-up failed 371,719 reads.
By the code, a relayed read passes singly through two nodes' threads, where a direct one is sorted into a list on another thread. No profile confirmed that.

| Option | Verdict |
|---|---|
| Relay lists of reads, and not single ones | It may be the real cure. Not built |
| Raise the threshold to 50 nodes | With no run at that size, it would replace one guess with another |
| **A switch, `--no-relays`** | Built, so that one build could run both ways on forty machines. By arithmetic, a node there would send 20,000 packets a second at 3 ms |

The switch is off by default. **It has no test of its own, and has not been run.**

### Ten nodes on each machine

This was a quarter of the design load, on the same build as the relays: 100 nodes with `--cores 2 --memory-mib 2048 --send-every 7ms`, 3 million accounts, and 37,500 transfers a second with their reads.
The cluster was minutes old, and its ranges were still splitting. A script left over from another trial had widened ε until 12 s before the first row.

| Clients | p50, p99, ms | Transfers failed, of 375,000 |
|---|---|---|
| Five routing clients | 109, 659 | None, but 17 in the warm-up |
| 1,250 routing clients, each with its own connections | | A load machine ran out of its 20,000 file descriptors, and there was no result |
| 1,250 streams to gateways | 2,654, 6,263 | 134,229 |

Both finished runs were verified. In the last, a load machine sent 31,000 packets a second, and [a tunnel slows down past 20,000](packets.md). That fits the second guess,
but the nodes' own samples were not kept, so the cause is not shown. Nothing was tried against it.

## Checking a billion answers

| Option | Verdict |
|---|---|
| Check a sample, or a part of the run | It would miss a rare stale read |
| Each machine checks its own reads against all transfers | Every machine needs every transfer, and the order of two machines' reads goes unchecked |
| **Each machine sorts its own part, and one merges the buckets as it replays them** | The verdict is the same. Of the others' parts, that one stores only a step for each transfer |

The old check was also slow on these machines: 15 s for 15 million accounts with few answers. The largest item in a profile was the kernel clearing new pages.
The model now keeps low account numbers in an array, which all cores touch first, and fetches 128 steps' accounts together.

Before those three changes, 35 s at 500,000 a second took 75 s to check. After them, 35 s at 400,000 took 19 s. They were not timed apart, and no history of a billion answers was tried.

## What was not run

The forty machines were never started, because the time allowed for them had passed before the ten were done. For the same reason the ten ran no faults, no restore and no filled disks.
I did start one run of faults, and spoiled it by emptying the cluster under it, in the belief that it had ended.

The ten and their load machines cost 200 core-hours, and stood idle for most of that. Next time, script the whole life of a cluster, with its return, before borrowing it.
