# Ten machines and forty: does the rate grow with machines?

**Status.** A record. The rate of uniform transfers grew 3.3 times from ten machines to forty. The standard mix failed at 600,000 a second, at the merchant, and [no longer does](forty-again.md). The question and the guesses were written before the runs.

## The question

**Does the rate grow with machines, and what limits it?** On 2fc6029d it hardly grew. Ten machines refused 1% of 500,000 transfers a second, and forty refused 12% of 600,000 while most of their cores idled.
Since then the log, the engine, relays, cold rows and the merchant's credits have all been changed, and none of that has run on separate machines.

One machine cannot answer this. Forty nodes there share 32 cores and one disk, a packet costs almost nothing, and [20,000 transfers a second](holding-still.md) already keep it busy.

| Question, in order of worth | Smallest cluster that answers it | Must |
|---|---|---|
| Does the standard mix hold 600,000 a second on 60 million accounts, at a commit p99 of 50 ms? | 40 machines of 8 cores | For five minutes |
| At what rate are uniform transfers refused? | 10, and then 40 | Forty take three times what ten do |
| How much of a difference is the code's, and how much the hosts'? | The same 40, with 2fc6029d for 30 s | |
| Is direct sending better than relays at this size? | The same 40 | |
| Does a transfer fail when a zone is lost, or returns? | The same 40 | None |
| Do 400 nodes carry 150,000 a second from 5,000 clients? | The same 40, with ten nodes on each | A p99 of 50 ms |

Ten machines come first, because a mistake in the scripts costs a third as much there. Four hundred separate machines cannot be had, and are not tried.

Every run has a set-up and a check, during which the machines idle. So `tallydb bench --ramp` raises the rate steadily within one run, and the timeline shows where refusals begin.

## Guesses, before the runs

- **The merchant's node limits the standard mix, below 600,000 a second.** It takes 180,000 credits a second beside its share of all else, and its main thread hears from every other cell.
- **Uniform transfers grow by less than three times.** Seven in eight of them cross cells on forty machines, against one in two on ten, and each such prepare is relayed.
- **The hosts' stalls decide the p99,** since a commit waits for two cells, and an account that is read waits for all of them.

## What was run

The build was 6fed48ff, with LTO and without SQL. It had one change: both clients and nodes read `RELAY_ABOVE` from the environment, so that one binary could send directly too. [The manual](../docs/measurements/scale.md) describes the machines, and [results/scale/forty](../benchmarks/results/scale/forty) has each run's summary.
The ten had 15 million accounts, and the others 60 million. Each row is one run, in the order of the runs, and every one was verified. Steal is in cores, on the nodes' machines.

| Cluster | Load, in thousands a second | Failed | Commit p50, p99, ms | µs | Of which the node's thread, frames, sessions, tenures | Steal: median, most | Tenures opened |
|---|---|---|---|---|---|---|---|
| Ten | Standard, 150 | 0.3% | 40, 972 | 107 | 31, 11, 15, 10 | 0.7, 4.1 | 87 in 15 s |
| | Uniform with no reads, rising from 200 to 1,600 | From 560 for 5 s, and from 1,040 on | | 33 at 930 | 7.1, 2.1, 3.5, 6.7 | 1.1, 4.1 | 41 in 35 s |
| | Standard with no audits, rising from 200 to 800 | 2.5%, in bursts from 470 on | 63, 818 | 48 at 340 | 16, 5, 10, 7 | 1.0, 3.8 | |
| Forty | Standard, 600, after the bulk load | 13% | 83, 3,332 | 125 | 41, 16, 15, 11 | 1.0, 3.9 | 512 in 25 s |
| | Uniform with no reads, rising from 500 to 4,000 | From 3,500 on | 67, 317 at 2,840 | 37 at 2,840 | 9.6, 3.8, 3.2, 6.3 | 0.8, 3.9 | 270 in 35 s |
| | Standard, 600 | 10% | 78, 2,171 | 133 | 40, 16, 17, 12 | 1.0, 4.8 | 741 in 30 s |
| | Standard, 300, with a zone killed for 12 s | None | 49, 218 | 131 to 175 | 52, 26, 17, 6 | 0.9, 4.4 | 586 in 60 s |
| | Standard with no audits, rising from 300 to 1,500 | 22%, from 590 on | 157, 2,269 | 86 at 900 | 28, 10, 14, 12 | 1.3, 4.6 | |
| | **Direct,** standard, 300 | None | 62, 241 | 180 | 51, 33, 36, 7 | 1.4, 3.2 | 44 in 20 s |
| | **Direct,** standard, 600 | 0.1% | 81, 399 | 108 | 31, 15, 17, 9 | 1.4, 4.0 | 350 in 30 s |
| | Uniform with reads, 600 | None | 52, 223 | 118 | 32, 15, 12, 7 | 0.9, 4.5 | 92 in 20 s |
| 400 nodes | Standard, 150, from 5,000 clients | 71% | 1,050, 8,208 | | | 0.5, 3.7 | 5,139 in 30 s |
| Forty, anew | Standard, 400, after the bulk load | 0.04% | 58, 406 | 138 | 45, 21, 17, 9 | 0.9, 4.1 | 440 in 30 s |
| | **Direct,** standard, 600 | 3.2% | 82, 755 | 125 | 34, 17, 18, 10 | 1.2, 3.9 | 382 in 25 s |
| | Standard, 600 | 42% | 128, 3,351 | 177 | 61, 22, 23, 15 | 1.2, 4.8 | 688 in 25 s |
| Forty of **2fc6029d** | Standard, 600, after the bulk load | 19% | 98, 1,905 | 193 | 50, 20, 19, 13 | 0.7, 4.7 | 1,043 in 30 s |

The nodes were restarted for each change between relays and direct sending, and those runs had 15 to 25 s of warm-up. Direct runs had `--send-every 3ms`.

## The answer

**The rate of uniform transfers grows with machines.** In their best five seconds with no failure, ten committed 940,000 a second and forty 3,140,000, which is 3.3 times as many. While overloaded, ten did 1,070,000 and forty 3,200,000, which is 3.0 times.
The forty then refused for `node_queue` and `engine_backlog`, with the median node's thread 79% busy. A transfer cost 12% more there, so the guess about relayed prepares was wrong.

**The standard mix is limited by the merchant's range, and by leases that move.** Without the merchant, the same rate and reads failed nothing. The first guess had the right place and the wrong reason: in the rising run the forty committed over a million a second for a while, so the merchant's node was not simply full.

1. A host takes four or five of some coordinator's eight cores. That node is slow but not silent, and credits pile up behind its transfers, at the merchant and at the fees' account. Those refuse for `range_intents`: 1.7 million times in the second run at 600,000.
2. The merchant's lease moves, with the pile. Placement was moving 17 to 23 leases a second, of which most were for load. Under uniform traffic it moved three.
3. The new holder's main thread goes to 85 or 90% while its tenure threads idle, and it loses all its leases. In the worst run that happened to two nodes in turn, and the merchant's lease went round three. One such node's profile was led by `memmove`, `Tenure::sweep` and page faults.
4. Meanwhile the coordinators seem to fill with transfers to the merchant, since the others stop too. For 12 s the cluster committed 20,000 to 310,000 a second.

This is read from samples 2 s apart, and was not staged. [Placement](holding-still.md) and the tenure's handling of a pile were changed because of it, and [a later trial](forty-again.md) ran those changes.

**The hosts do seem to decide the p99.** Some machine was always short of four cores. Even at 300,000 a second no second had a p99 under 100 ms, and `replication` was 31 ms of a mean of 33. A log write took 2.2 ms.

**Against 2fc6029d,** a transfer takes a third less CPU, and look-ups fell from 37 µs to 5. The bulk load took 53 s and not 203, and the check 9 s and not 203. But the failures at 600,000 a second are no fewer, within the spread of three runs.

**Relays or direct sending is not settled.** At 300,000 a second relays took less CPU, half the packets, and 13 ms less at the median. At 600,000, direct sending failed less in both pairs. One starved relay delays its zone's calls to a whole cell, but the merchant's lease also happened to move less in the direct runs.

**Four hundred nodes failed, and the run does not say whose fault that is.** I gave the 5,000 clients 20 sending threads, and those were full from the first second. But the cluster was unwell too. The bulk load had split 1,200 ranges into 4,600, and placement moved 110 leases a second.
The machines had 5.4 of 8 cores busy, and the nodes' threads waited for a core twice as long as they ran. The clients had caches of their own, and shared their thread's connections.

## What it cost, and what to do next time

All of it took 35 minutes and 210 core-hours. Two minutes of fifty machines were lost to a race in my commands: the load began before the founders listened. The rehearsal had hung once in that way, and I had not found out why.

The samples add up all of a machine's interfaces, and these tunnels pass each packet through four. One machine's counters put the real share at 26%. So a node sent about 9,000 packets a second with relays, and 18,000 without.

Not run: five minutes at any rate, 6,000 ranges, a wide clock, a paused leaseholder, and a zone lost at 600,000 a second. The next trial should repeat the standard mix at 600,000 first, and give 400 nodes five sending threads on each load machine.
