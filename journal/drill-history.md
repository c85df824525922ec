# Drills, commit by commit

**Decision.** [The drills page](../docs/measurements/drills.md) keeps one full set of figures. Runs of other commits, and the hunt for each miss, are kept here.

**Status.** A record. The first runs that it speaks of are those on that page, of ac424e1.

**Prior art.** None. This is a record of measurements.

## The hot merchant

Three more runs of `hot-range`, of 663640f, shared the machine only with each other, and met every target. No change cost a client
more than 2 redirects, the worst second's throughput was 99.4 to 99.7%, and commit p99 in the heat was 22 ms. An attempt at those
runs on another machine was cut off by its time limit before it reported.
Three runs of each of the two, of 4cd51cc on 8-core machines of their own, met every target too.

## Misses

- **A third redirect, four times in 356,513,** and one second at 78%. A client gets a redirect for each request that it has
  under way to a range that changes, and the starved machine kept requests under way for hundreds of milliseconds.
- **A single hot account's own replicas stayed where they were.** It is cut out, and the ranges on either side of it move
  away. It moves itself only if another cell has less else to do, or a larger node: otherwise that would just carry the imbalance along.
  Its history splits off behind it by size, which a drill is too short to show; `crates/testing/sim/tests/placement.rs` does.
- **`no-majority` ended an error 50 ms late.** The router looks at deadlines on time, if its thread runs. In a run that was late again,
  that thread had stalled for 101 ms, 85 of them on the processor. The stalls that were profiled were page faults, which are slow on this machine,
  and the largest thing that grows in an outage was the router's table of requests. That now grows in steps. In seven runs since (recorded in 44b92b8), at
  loads of 70 to 103, 13 of the 14 outages ended within 3.08 s, and one in **3.12 s**. Runs before the change gave 3.02 to 3.11 s,
  so they do not show that it helped.
- **Three of those runs had a transfer fail "with no prepare in doubt".** The drill was wrong. In the two that printed it, its payer's records lay
  in a lost range that ended just before the payer's row. It now goes by keys, and not by accounts. Two runs of that (recorded in 8b8a848),
  at loads of 112 and 108, met every target.

[journal/placement.md](placement.md) has the misses of earlier commits, and their causes.

## The runs of ac424e1, f5a28e7 and 922522c

All ran on one 32-core machine that was busy with other work, so *load* gives its load average as a
run ended. There are 100,000 accounts, 5,000 transfers a second with 14 reads for every 3, zones
2 ms apart, and ε of 4 ms. Every history passed its check, and all replicas agreed. The commit is
ac424e1 unless another is named, and these are all the runs of it.

### The hot merchant on ac424e1

| Three runs each | `hot-range` | `hot-account` | Target |
|---|---|---|---|
| Load | 109, 136, 122 | 119, 121, 154 | |
| Time to split | 1.7, 2.1, 1.5 s | 2.6, 1.4, 2.3 s | 10 s |
| Ranges that it became | 12, 15, 12 | 3, 3, 3 | |
| Their replicas that moved | 30, 20, 35 | 10, 10, 5 | some |
| Of those, the hottest spot's own | 0, 0, 5 | 0, 0, 0 | |
| Failed requests | 0 | 0 | 0 |
| Most redirects for one change, of 5,000 clients | **3, 3,** 2 | 2, 2, 2 | 2 |
| Look-ups by clients | 0 | 0 | 1 each |
| Look-ups by nodes | 5, 7, 7 | 5, 6, 5 | |
| The worst second's throughput | **78%,** 96%, 99% | 98%, 97%, 97% | 90% |
| Commit p99 in the heat | 339, 108, 58 ms | 52, 50, 80 ms | |

### From 5 nodes to 15, and to 10

| `grow-shrink`, three runs | 15 nodes | 10 nodes | Target |
|---|---|---|---|
| Bytes, furthest from even | 5.0, 3.9, 2.9% | 0.0, 2.2, 1.8% | 15% |
| Leader load, likewise | 6.0, 6.9, 7.4% | 5.3, 5.9, 3.8% | 15% |
| Time to come to rest | 37, 53, 47 s | 14, 17, 18 s | |

No request failed. The load was 98, 156 and 155, and the worst second's throughput 99%, 84% and 80%.

### The others

**One run** each.

| Drill, load | Figure | Measured | Target |
|---|---|---|---|
| `rolling-restart`, 127 | Failed requests | 0 | 0 |
| | The slowest transfer, and read | 101 ms, 127 ms | 200 ms |
| `repair`, 114 | Time to replace 29 replicas, with the 30 s wait | 40 s | five again |
| | Ranges in fewer than five zones; failed requests | 0; 0 | 0 |
| `reshape`, 124 | Splits, merges and moves, with 7 nodes killed | 411, 448 and 387, in 56 s | 1,000 |
| `paused-leader`, 86 | Stale answers to requests queued at the paused node | 0 | 0 |
| | The slowest transfer after a pause, a kill, a lost zone | 1.26 s, 1.23 s, 1.30 s | 2.5 s |
| `no-majority`, 69 | Transfers that needed a lost range, and were served | 0 of 63,940 | 0 |
| | The slowest to end in an error, with a deadline of 3 s | **3.15 s** | 3.1 s |
| | Other transfers that failed, with no prepare in doubt | 0 of 14,808 | 0 |

### Failover, and broken links

This section and the next four are of later builds, on virtual machines with 8 cores that ran nothing
else. Their speed varies from one machine to another, and from minute to minute. A lab on one of them
carries about 50,000 transfers a second at a p99 of 50 ms, so the drills offer 35,000. `paused-leader`
above predates the shorter lease. The journal has earlier runs of
[`failover`](failover.md#on-real-processes) and of
[`broken-links`](broken-links.md#on-real-processes).

| Drill | Figure | f5a28e7 | 922522c | Target |
|---|---|---|---|---|
| `failover`, six runs and three | The slowest transfer after a kill | 0.39 to 0.52 s | 0.42, 0.45, 0.47 s | 0.7 s |
| | After a freeze | 0.39 to 0.48 s | 0.41, 0.49, 0.45 s | 0.7 s |
| | When a node can send but not receive | 0.42 to 0.58 s | 0.54, 0.47, 0.48 s | 0.7 s |
| | When a zone is cut off | 0.40 to 0.53 s | 0.44, 0.43, 0.43 s | 0.7 s |
| | Requests that failed, then or as the node came back | 0 | 0 | 0 |
| `blackout`, six runs | Time to serve again | 1.71 to 1.81 s | | 2 s |
| | Transfers that failed, of those that had piled up | 0 to 23,282 | | |
| `broken-links`, three runs each | Failed requests | 0 | 0 | 0 |
| | Commit p99 with two zones cut from each other | 24, 22, 19 ms | 25, 24, 25 ms | 50 ms |
| | With a cut in one direction | 23, 46, 18 ms | 36, 34, 28 ms | 50 ms |
| | With a bridge | **64, 93,** 25 ms | 34, 38, **76** ms | 50 ms |
| | With a chain | 23, 22, 20 ms | 27, **51,** 38 ms | 50 ms |
| No fault, ten minutes at 50,000 a second, three runs | Leases lost | 0, 0, 0 | | 0 |
| | Commit p99 | 57, 62, 42 ms | | |

At 25,000 a second every shape of broken link met its target, in three runs. A zone here has one node.

### A stalled time source

| `stalled-clock`, six runs of f5a28e7 | Measured | Target |
|---|---|---|
| ε of 250 ms everywhere: throughput | 96.8 to 96.9% | 95% |
| Commit p99 | 509 to 532 ms | 550 ms |
| Leases lost, here or in the next | 0 | 0 |
| In one zone: time until p99 stays under 50 ms | 2, 2, **12, 13 s, and twice never** | 5 s |
| Past the limit: transfers served, and refused | 0, and about 104,000 | none served |
| Time to serve again | 0.42 to 1.2 s | by themselves |
| The most memory of any node | 692 MiB | its 1,024 MiB |

### Floods

`benchmarks/flood.py 96 4000 200` offers about four times what a lab can commit when every sync takes 200 ms.
In nine runs of f5a28e7, each of over a million transfers, none ended as `outcome_unknown`. The target is under 0.1%.

### Scarce money

**Most of these miss their targets.** Five nodes have a machine each, and a sixth offers the load. A round trip
between them took 2.7 ms when it was measured. Halfway through, the machines became slower for good: the median
of an ordinary transfer went from 11 ms to 14. So compare only within a half.

`benchmarks/scarce.sh 10000 SHAPE` replays the loads of `tally-sim traffic` for 8 s, while placement is still at work.
Each entry is one run: the hostile transfers' p99 in ms, whose target is 50, and in brackets the other accounts', whose
target is 25. In `poor` the two are alike. *Last* is 922522c, with a contended payer kept beside its records, and one more change that was not kept.

| Shape | At first: ed6c6b2 | f5a28e7 | Later: ed6c6b2 | f5a28e7 | Last |
|---|---|---|---|---|---|
| `hovering` | 225 (106) | 54 (19), 50 (18), 57 (17) | | | 170 (100), 77 (27) |
| `ping-pong` | 338 (18) | 104 (15), 85 (23), 153 (21) | | | 63 (29), 59 (32) |
| `poor` | 67 | 38 | | | 58 |
| `pockets` | | | 38 (28) | 43 (34) | 46 (37) |
| `neighbours` | | | | 40 (29) | |
| `declines` | | | 103 (26) | 111 (26) | 195 (30) |
| `wide` | | | 67 (29) | 195 (38) | 57 (32) |
| `hot-payer`, with no scarcity | | | | 38 (26) | |
| `retries` | | | | 15 (27) | |

The figures from 170 to 225 ms come from runs whose slowest transfer took 290 to 360 ms. The cause of those stalls is unknown.

The hostile mix at 37,500 a second, on a million accounts, for 16 s, with six threads in the generator. The later runs
alternated. No request failed.

| | Commit p99, target 50 ms | Declines, thousands |
|---|---|---|
| At first: f5a28e7 | **108** | 53 |
| Later: ed6c6b2 | **195, 255** | 73, 78 |
| Later: last | **160, 165, 154** | 56, 57, 56 |

### Five separate machines

The standard mix at 150,000 transfers a second, on those same machines, with 5 million accounts. Every answer was
checked, and no request failed. The target is a p99 of 50 ms for five minutes, and **it was missed.**

| One run each | For | Commit p50, p99 | Reads' p99 |
|---|---|---|---|
| At first: ed6c6b2 | 20 s | 20, 49 ms | 87 ms |
| | 120 s | 18, 48 ms | 64 ms |
| Later: f5a28e7 | 300 s | 32, **75** ms | 117 ms |

The build, the length and the machines' speed all differ between those. So two builds were then run alternately, on six
other machines of eight cores, with `--memory-mib 8192`. Each run had fresh data, and lasted 40 s after 5 s of warm-up.

| In the order of the runs | Commit p50 | Commit p99 | Slowest commit | Reads' p99 |
|---|---|---|---|---|
| ed6c6b2 | 24, 29, 21 ms | **75**, **69**, 47 ms | 307, 313, 113 ms | 80, 97, 66 ms |
| f532258 | 22, 25, 21 ms | **56**, **55**, 43 ms | 114, 151, 95 ms | 66, 69, 49 ms |

The newer build had the lower p99 in each pair, so nothing suggests that it is slower. But one build's runs differ by more than
the builds do, and each was under 50 ms only once in three. These are virtual machines whose traffic goes through tunnels
that use their cores. f532258 has not run there for five minutes.

### What these runs missed

- **A third redirect, four times in 356,513,** and one second at 78%. A client gets a redirect for
  each request that it has under way to a range that changes, and the starved machine kept requests
  under way for hundreds of milliseconds.
- **A single hot account's own replicas stayed where they were.** It is cut out, and the ranges on
  either side of it move away. It moves itself only if another cell has less else to do, or a larger
  node: otherwise that would just carry the imbalance along. Its history splits off behind it by
  size, which a drill is too short to show; `crates/testing/sim/tests/placement.rs` does.
- **`no-majority` ended an error 50 ms late.** The router checks deadlines on time only if its
  thread runs, and on this machine page faults can stall that thread for 100 ms.
- **A bridge in three runs of six, and a chain in one.** The cause was not found. The machines had more threads
  to run than cores, and a detour adds to a node's work.
- **One zone's stalled clock.** In six further runs, three of them of an earlier build, the stall itself was over within
  two seconds. The figure is spoilt by later seconds with a p99 of 50 to 170 ms, which these machines also have with no fault.
- **The hostile mix, and scarce money.** The slowest transfers wait for a nearly empty account to drain, several
  times over. [The journal](scarce-money.md#what-the-hostile-mix-waits-for) has the breakdown.

[The journal](drill-history.md) has runs of other commits, among them `hot-range` and
`hot-account` on quiet machines, which met every target.
