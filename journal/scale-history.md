# Runs at scale, build by build

**Decision.** [The scale page](../docs/measurements/scale.md) keeps the newest figure for each size of cluster. The exact builds, the comparisons and the earlier runs are kept here.

**Status.** A record. The "design load" is the goal that the project set out with: 400 nodes, 60 million accounts, 5,000 clients, and 150,000 transfers and 700,000 reads a second.

**Prior art.** None. This is a record of measurements.

**Eighty nodes carry the design rate at a commit p99 of about 45 ms, and ride out the loss of a zone.** That is 5,000 routing
clients, 8,000 ranges, and 150,000 transfers and 700,000 reads a second. An earlier build carried it on 400 nodes and 60 million accounts,
with five nodes on each machine. Every answer was right, but p99 was about 100 ms, and two fifths of the load failed while a zone was down.
That run has not been repeated, and **TallyDB has never run on 400 separate machines.** [What fell short](#what-fell-short) lists the rest.

The machines are virtual, with 4 GiB for each core, in five zones 2 ms apart; ε is about 4 ms. Their processors differ by up
to a factor of two and are shared with others, and packets go through a tunnel that is one thread on each. So these
figures say as much about the cost of a packet as about the database, and tails vary from minute to minute. Each is one
run, of the commit that its section names. "A with B" is A with the changes of B applied, before both were merged.
The summaries are in [results/scale](../benchmarks/results/scale); `benchmarks/plot-scale.py` draws the figures.

## 5,000 clients on 80 nodes

Each node has a 4-core machine, and nine more offer the standard mix on two threads each. There are 12 million accounts in about 8,000
ranges. The clients start at full rate with no routes. After 28 s all 16 nodes of a zone are killed, and 25 s later they are started again.
The runs followed one another on one cluster, with the old build in the middle, and all were verified.

![Commit p99 in each second](../benchmarks/results/scale/crowd.svg)

| | Before (f871716) | After (e3b38c3), two runs |
|---|---|---|
| Transfers failed as the clients start | 431,854 | 0, 0 |
| Until a second's p99 is under 100 ms | 24 s | 12 s, 1 s |
| Transfers failed while the zone is down | 13,887 | 0, 0 |
| Each second's p99 then, median | 5,767 ms | 42, 46 ms |
| The worst second's | 6,324 ms | 1,196, 1,360 ms |
| Transfers failed as it comes back | 2,996 | 156, 1,254 |
| Commit p99 of the whole run, with all of that | 6,083 ms | 768, 228 ms |
| Redirects and probes, in all | 12.5 million | 1.6, 1.3 million |
| Cores busy on a node's machine, and on a load machine | 1.5, 2.4 | 1.7, 1.4 to 1.5 |

The cause was in the clients, whose threads were saturated. [journal/routing.md](routing.md#clients-that-need-learn-nothing)
has the evidence and the cure. The same machines then gave these, for 10 s of uniform transfers with their reads, on about 590 ranges:

| | Transfers/s | p50 / p99, ms | Cores busy, of which TallyDB | Packets a second from a node |
|---|---|---|---|---|
| Before (f871716) | 160,000 | 26 / 36 | 1.5, 0.8 | 7,100 |
| After (e3b38c3) | 160,000 | 21 / 32 | 1.7, 0.8 | 9,600 |
| The same | 796,000 | 28 / 64 | 2.4, 1.5 | 9,800 |

**Most of the gain over the next section is the machines' doing.** The old pacing had 31 / 65 ms there, and 26 / 36 on these.
[Pacing each link apart](packets.md#fewer-waits) is worth 4 to 5 ms. The "after" binary was e3b38c3 before its rebase,
and before some small changes to placement and to nodes' look-ups.

## Nodes of different sizes

Fourteen nodes had 3 cores and one had 8, under the standard mix at 25,000 a second. Three runs of 30 s each had another merchant, who
took 7,500 credits a second. In each, placement put the merchant on the large node by itself: that one ended with 13,400 to 14,200 operations a
second, and no other with over 5,500. Load for each core was within 8% of even, and nothing failed. The build was f871716 with an early form of e3b38c3.

## 5, 20 and 80 nodes

The build is e940266 with 7b06a2c, which is older than those above. Nodes have 4 cores and a machine each, and send every 3 ms. Every three transfers come with fourteen reads, and there are
150,000 accounts for each node. Runs are of 10 s, and every one was verified. CPU covers all five replicas and the reads.

| Traffic | Nodes | Transfers/s | For each node | p50 / p99, ms | Cores busy, of which TallyDB | TallyDB's CPU per transfer | Packets a second from a node |
|---|---|---|---|---|---|---|---|
| Uniform | 5 | 80,000 | 16,000 | 23 / 40 | 2.4, 2.0 | 123 µs | 2,300 |
| | | 100,000 | 20,000 | 26 / 62 | 2.7, 2.2 | 109 µs | 2,400 |
| | 20 | 160,000 | 8,000 | 25 / 48 | 2.4, 1.4 | 179 µs | 7,800 |
| | | 200,000 | 10,000 | 27 / 62 | 2.7, 1.7 | 166 µs | 7,700 |
| | | 235,000 | 11,800 | 34 / 196 | 2.8, 1.8 | 153 µs | 7,500 |
| | 80 | 160,000 | 2,000 | 31 / 65 | 1.7, 0.9 | 468 µs | 7,200 |
| | | 480,000 | 6,000 | 37 / 80 | 2.3, 1.4 | 237 µs | 8,300 |
| | | 794,000 | 9,900 | 49 / 128 | 2.7, 1.7 | 174 µs | 8,300 |
| Standard | 5 | 80,000 | 16,000 | 24 / 43 | 2.2, 1.8 | 112 µs | 2,300 |
| | | 120,000 | 24,000 | 31 / 120 | 2.8, 2.2 | 91 µs | 2,600 |
| | 20 | 160,000 | 8,000 | 26 / 50 | 2.4, 1.5 | 183 µs | 7,600 |
| | | 240,000 | 12,000 | 40 / 224 | 2.6, 1.6 | 137 µs | 7,400 |
| | 80 | 160,000 | 2,000 | 31 / 55 | 1.7, 0.9 | 437 µs | 7,000 |
| | | 320,000 | 4,000 | 34 / 82 | 2.0, 1.1 | 279 µs | 7,900 |

![Commit p99 by the load on each node](../benchmarks/results/scale/scaling.svg)

**At full stretch a node of 80 does 84% of what a node of 20 does.** Twenty nodes levelled off at 237,000 a second. Eighty
refused 0.02% of 800,000, and were not offered more. At 10,000 for each node a transfer costs about the same at both sizes,
but takes twice as long. **At a p99 of 50 ms there is no such figure, because no run on 80 nodes met it.**

Above 25 nodes, calls go through the range's replica in the caller's zone, which keeps a node's packets level and adds about
8 ms. Without that, 80 nodes at 480,000 had a median of 67 ms, and a p99 of 721 (5a34353 with e940266). [journal/packets.md](packets.md) has every option. The
merchant's one leaseholder took 96,000 credits a second in the last row, and its cap was not reached; what it costs is read
p99, which was 99 ms there.

Commit 841444f, from before relays, was run on the same 20 machines: its p99 was 50 ms at 140,000 uniform transfers and 133 ms
at 220,000. On five others it did 80,000 at 50 ms. 9ccdd86 with the pacing of 8b4fd1e, on 80 other machines, did 220,000 at 49 ms,
and 240,000 at 93; those runs are in [first/](../benchmarks/results/scale/first). Five nodes refused a third of 120,000 uniform transfers.

## 400 nodes on 80 machines

The build is e3eaece with 7b06a2c to 13bbaa7. Each machine has 8 cores and five nodes of one zone, which share its tunnel and its disk. Nodes send every 7 ms. Nine
8-core machines offer the load, on two threads each, and three small ones relay the time. There are 7,900 ranges.
Under steady load a machine used 3.5 cores, 2.3 of them TallyDB's, and sent 13,700 packets a second; the largest node
had 1.1 GiB. Opening and funding the accounts took 196 s, with 300,000 of them opened beforehand.

![Timeline](../benchmarks/results/scale/timeline-400.svg)

| Seconds | What happened | Commits a second | Each second's p99: median, worst | Transfers failed |
|---|---|---|---|---|
| 0–33 | 5,000 clients start at full rate, with no routes | 64,000 | 7,537, 12,255 ms | 2,813,798 |
| 33–60 | Uniform transfers | 150,000 | 89, 99 ms | 0 |
| 60–85 | A merchant takes 30%, and is split off into a range of its own | 150,000 | 129, 172 ms | 0 |
| 85–88 | An operator moves its leaseholder's replica to another cell | 150,000 | 115, 153 ms | 0 |
| 88–109 | The standard mix | 150,000 | 102, 115 ms | 0 |
| 110–130 | ε is 250 ms everywhere | 147,000 | 565, 590 ms | 0 |
| 150–155 | The merchant's leaseholder is frozen for 4.4 s | 152,000 | 103, 1,352 ms | 0 |
| 175–200 | All 80 nodes of a zone are killed | 82,000 | 4,653, 5,571 ms | 1,551,530 |
| 200–206 | They come back | 148,000 | 3,547, 3,834 ms | 167,477 |
| 206–230 | They catch up, and take leases again | 150,000 | 201, 528 ms | 0 |

Reads failed in the same windows, and 643 more as the merchant was split off. One audit of 19 failed, and the median took 3.4 s.
The check took 136 s, and covered 174 million events: 30 million commits, 200 million balances and 20 audits. The load
machines knew their common clock to within 5.7 ms, and real-time order was judged only beyond that. Just before this run all 400
nodes had been killed at once, and all were ready 8 s after they were started.

**This was the second run.** The first, with one thread on each of ten load machines and sending every 4 ms, was also
verified, but its generators could not keep up, and a quarter of its transfers failed or were never sent.

Eighty nodes, on a 4-core machine each, have also carried this load, at 8b4fd1e and with 1,359 ranges. Outside the faults each
second's p99 had a median of 45 ms, and losing a zone slowed commits for 8 s: see [its timeline](../benchmarks/results/scale/first/full-load-80.svg).

## A store larger than memory

Five 4-core machines held all 60 million accounts, in 11 to 13 GB each. Nodes had `--memory-mib 1792`, so that is six times
their limit, and the machines were left 3.5 GiB for the node and the page cache together. There were no audits. The build is e940266 with 7b06a2c.

| | |
|---|---|
| Opening and funding 60 million accounts, with `tallydb bench` | 470 s |
| Standard mix, 30,000 a second for 60 s | p50 20 ms, p99 31 ms; none failed |
| The same at 60,000 | p50 26 ms, p99 148 ms; 0.7% refused |
| Uniform transfers alone, 25,000 a second for 300 s | p50 18 ms, p99 30 ms; 284 refused |
| Restart of one node under load, until it is ready | 2.6 s |
| Restart of all five | 4.2 s |
| Repair of an emptied node, under 15,000 a second | 134 s; most seconds' p99 stayed under 50 ms, and the worst was 303 |
| Disk for a two-leg transfer, on each replica | 186 bytes over 7.5 million; 119 to 235 by node, as compactions fell |
| Largest resident memory | 1,997 MiB, which is 11% over the limit |

## Idle nodes

With 100 nodes and 2,000 ranges on one machine, the median node took 1.3% and 1.6% of a core in two runs, and sends 8 kB a second, as it does with
200 ranges. The busiest, which keeps the directory, took 2.1% and 2.5%. That was recorded in 03e28fb. `benchmarks/idle.py 100 200 2000` measures it, and [journal/idle.md](idle.md) explains it.

## What fell short

Each figure is of the build that its section above names, unless it has another.

- **There is no run on 400 separate machines.** One was attempted, but they could not be provisioned.
- **The only run on 400 nodes is of an earlier build.** Its p99 was 100 ms, it lost 41% of its transfers while a zone was down, and its clients
  took 33 s to reach the full rate. The last two were reproduced on 80 nodes and mended there. At 400, packets carry less, and p99 may well be over 50 ms still.
- **Commit p99 on 80 nodes depends on the machines:** 32 ms on one set, and 55 to 65 on another, before a change worth 4.
  No rate between 160,000 and 796,000 was tried on the faster set, so throughput for each node at 50 ms is not known.
- **A zone that comes back has some calls refused,** as overloaded: up to 0.4% of a second's transfers, for four seconds. The cause was not found.
  Outside that and the election, a few seconds in each run still had a p99 of 50 to 190 ms.
- **In one of two cold starts p99 was up to 2.8 s for 12 s,** though nothing failed. One load machine's threads were twice as busy as the rest meanwhile.
- **The bulk load split 2,400 ranges into 9,500** on 400 nodes. Placement now ignores such bursts, but that is shown only by its own scenarios.
- **A new cluster spreads slowly:** 2,400 empty ranges took three minutes to leave the five founders (recorded in 836cf48).
- **A node four times the size of the rest leaves load up to 20% from even,** not 15%, in placement's own scenarios (recorded in 03e28fb). [Cells cannot do better](placement.md#other-things-learned).
- **The directory's node idles at a little over 2%** of a core.
- **The store was 13 GB, not 37.** The disks had 24 GB free, and on 841444f a compaction of a 16 GB store filled three of them,
  which stopped those nodes and ended that run unchecked. Compaction has changed since; one disk still lost 8 GB for a while.
- **An earlier build (108690c with fd993a0) collapsed on such a store,** to 5,000 of the 50,000 uniform transfers a second that were offered. Its slowest node refused calls,
  so looked idle, and was given 79 of 97 leases. In another run a node under repair held leases while it stalled for 90 s, for a
  reason that was not found. Such nodes now take no more leases, but that has not been put to the same test.

## In the simulator

    cargo run --release -p tally-sim -- scale --nodes 400

This runs the production nodes and clients on one thread: 400 nodes, 20,000 ranges, 400 clients, and 6,000 uniform
transfers a second with 28,000 reads. It takes about ten minutes, and checks its history. Simulated work takes no time, so these are **counts, and
the protocol's own delays, not speeds**. Each is one run; the output of this one, of 9ba625f, is
[simulated-400.txt](../benchmarks/results/scale/simulated-400.txt).

| Event | Time to settle | Failed | The directory's busiest second: calls, routes sent |
|---|---|---|---|
| Steady load | | 0 | 437, 10 |
| Clients start with no routes | commit p99 17 ms in the first second | 0 | 426, 18 |
| Everything is killed and started at once, under load | 3.3 s; commit p99 3.7 s | 0 | 39,340, 1.4 million |
| The directory's zone is killed | 1.3 s | 0 | 363, 0 |
| It comes back | 1.6 s; every node has three quarters of its share of leases 5.2 s after it started | 0 | 2,076, 81,000 |

The directory hears one report a second from each node, and is on no request's path. What is sent for each transfer,
with its share of reads and of idle traffic:

| Nodes | 5 | 20 | 80 | 5 | 20 | 80 | 400 |
|---|---|---|---|---|---|---|---|
| Transfers a second for each node | 375 | 375 | 375 | 15 | 15 | 15 | 15 |
| Calls by clients | 5.7 | 5.7 | 5.7 | 6.1 | 5.8 | 6.5 | 9.3 |
| Calls between nodes | 1.6 | 1.9 | 8.0 | 1.7 | 2.2 | 8.7 | 11.9 |
| Of both, probes and pings | 0.0 | 0.0 | 0.0 | 0.3 | 0.1 | 1.2 | 7.2 |
| Raft messages | 32 | 32 | 32 | 38 | 36 | 33 | 33 |
| Frames | 16 | 17 | 6.1 | 44 | 44 | 42 | 48 |
| Syncs | 8.2 | 8.1 | 2.9 | 21 | 21 | 18 | 18 |

The first five columns are of da88270, and the last two, recorded in 6e93371, are older than the table above. Above 25 nodes calls are relayed and sending is paced, which is the step at 80.
The probes on 400 nodes are those of caches that are still filling, four seconds after the clients began.

**Why the first real run on 80 nodes was slow to start, and to lose a zone.** This is
`--nodes 80 --ranges 17 --clients 25 --rate 150`, which offers 68,000 requests a second from 2,000 clients,
with the routing of that run (8b4fd1e) and with that of 9b63b3a:

| In the worst second | Before | After |
|---|---|---|
| Clients start: routes sent by the directory's one node | 2,367,301 | 36 |
| The same: probes, over all nodes | 27,806 | 97,477 |
| A zone is lost: calls by clients | 219,010 | 126,815 |
| Everything starts: routes sent by the directory | 10,124,688 | 108,725 |
| The same: calls by clients | 322,154 | 861,378 |

A surge to three times the load is a likely cause of those 8 s, on nodes that were already half busy, though the simulator
cannot show a queue. [journal/routing.md](routing.md) has the changes, and
[journal/cells-or-random.md](cells-or-random.md) compares cells with random placement.

What is still wrong, or not shown:

- **A cold start of everything still has each node fetch all 20,000 routes,** though now from each other. That took the directory from 11 million
  routes to 1.4, but tripled its calls, and the last requests wait half a second longer.
- The run on 400 nodes has a twenty-fifth of the design load, and 400 clients in place of 5,000.

## A zone that is away

Twenty-five nodes on one shared machine held 501 ranges, under 200 transfers a second with their reads. Each zone in turn was killed for 45 s, and watched for 45 s more
after its return. This is one run of `benchmarks/placement.py outage`.

| Zone away | None | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|---|
| Replicas moved, where a zone holds 501 | 15 | 35 | 5 | 20 | 5 | 5 |

A range that changes its cell for balance moves five. [The journal](zone-outages.md) has the design.

## One replica's move

`benchmarks/placement.py move` sends a replica back and forth between two nodes that claim 8 cores and 8 GiB each, with 16 cores of one machine and a shared disk. The time
runs from the order to its answer. The receiver's engine writes at most 201 MB/s, to protect its log.

| Load | Replica | Four moves | Commit p99 meanwhile; with no move |
|---|---|---|---|
| None | 483 MB | 127 to 135 MB/s | |
| `--accounts 7000000 --rate 20000`, all on that range | 340 to 368 MB | 74 to 123 MB/s | 42 ms; 12 ms |

No transfer failed. [The journal](snapshot-speed.md) says where the time goes.

## Placement at 60,000 ranges

    cargo run --release -p tally-directory --example large_cluster

This runs the real directory leader in a model of 400 nodes and 60,000 ranges. The model copies any replica in 60 ms, so these times are **placement's alone**. It is one run, on a shared machine.

| Until | Time in the model |
|---|---|
| A hot key has its own range | 2.4 s |
| A dead node's 750 replicas are rebuilt, once it is given up | 7.2 s |
| It is back, and has 90% of its share | 21 s |
| Five new nodes have 80% of their share | 31 s |
| A decommissioned node is empty | 6.4 s |

The longest stall of the node's thread was 8.6 ms of real time during the repair, and 16 ms while a node left. A new directory leader had one of 58 ms, so the aim of 10 is missed in those two.
A round of placement took up to 340 ms, on its own thread.

## What was still short on those builds

- **A replica moves at about 130 MB/s, and the aim was 400.** A node's 37 GB would take five minutes to go to one other node. Only a faster limit on the engine's writes
  would change that much, and its cost to commits was not measured.
- **A zone that is away for longer than its peers' logs reach, which is 2 GiB on each, is sent whole snapshots.** Its replicas stay where they are, but are all copied.
- **A node four times the size of the rest leaves load up to 20% from even,** in placement's own
  scenarios, which aim for 15%.
  [Cells cannot do better](placement.md#other-things-learned).
- **The largest store was 13 GB on each node,** where 3 TB on 400 nodes would be 37 GB. The disks
  had 24 GB free. On an earlier build a compaction filled three of them. Compaction has changed
  since, but still took 8 GB of one disk for a while.
- **An earlier build collapsed on such a store,** because placement gave most leases to its slowest
  node. In another run a node under repair held leases while it stalled for 90 s, for a reason that
  was not found. Such nodes now take no more leases, but that has not been put to the same test.

## The commands of these runs

The runs above were started by hand, with [`benchmarks/host.sh`](../benchmarks/host.sh). Every load machine had
the same command and its own `--zone`, one with `--listen 0.0.0.0:7405` and the rest with `--join HOST:7405`:

    tallydb bench --address A:7401,... --machines 10 --threads 2 --tick 2ms --seed 1 \
        --workload uniform --accounts 12000000 --rate 800000 --warmup 4 --seconds 10 --json

    tallydb bench --address A:7401,... --machines 9 --threads 2 --tick 7ms --seed 2 \
        --accounts 60000000 --clients 5000 --rate 150000 --warmup 40 --calm 60 --seconds 190 --json

The runs on 80 nodes with 5,000 clients were like the second, with
`--accounts 12000000 --seconds 65` and no warm-up, after one with `--ranges 7700`. The first run of
each kind of traffic had 15 to 30 s of warm-up, for placement. ε was raised by restarting the time
proxies with `UNCERTAINTY=249ms`; the other faults were signals. The 400 nodes had
`--cores 2 --memory-mib 4096`, and the others `--memory-mib 8192`.

## What would break first at 4,000 nodes

Reasoned, not measured; the largest real cluster had 400 nodes. In the order that they would be met:

1. **There are 1,023 lanes of timestamps,** and so as many node ids.
2. **Every node talks to its whole zone, and keeps every route.** At 4,000 each call would be a
   packet, and a hot account's replicas would each hear from 800 peers. Calls need a third level of
   relays. A client fetches 256 routes a second, so would go by way of an extra node for its first
   quarter of an hour.
3. **The directory is one thread of one node.** It takes a report from every node each second, and
   one run of placement took 11 to 17 ms for 20,000 ranges (recorded in 813e51b). Ten times that
   would stall its node.
4. **Every node asks every time server five times a second.** That is 20,000 questions each. Give
   each group of nodes its own time proxies.
5. **An audit is driven by one client**, 64 ranges at a time, so it takes longer as ranges multiply.
