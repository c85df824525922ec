# Benchmarks, commit by commit

**Decision.** [The benchmarks page](../docs/measurements/benchmarks.md) keeps the newest figures. The comparisons between commits, and against targets, are kept here.

**Status.** A record. The targets ("must, and aim") are goals that the project set out with, and no outside standard.

**Prior art.** Open-loop load, with latency counted from when a request was due, avoids what Gil Tene calls coordinated omission.

**Five nodes on one machine commit 100,000 transfers a second for ten minutes at a p99 of 23 ms,** beside 467,000 reads a second and an audit every ten.
That is one run, of 5293004. The main target is 75,000. The aim of 150,000 is not shown: it holds for 15 s in a new lab, but missed in two runs of three
on a store with a minute of load behind it, and ten minutes of it would not fit the disk.

![Commit p99 against throughput](../benchmarks/results/latency.svg)

| Standard mix at 5293004, offered | Committed/s, median | p50, each run of 15 s | p99, each run | Refused, worst |
|---|---|---|---|---|
| 37,500 | 37,472 | 9.6, 10.0, 9.7 ms | 13, 15, 14 ms | none |
| The baseline, alternately with those | 37,466 | 13.2, 14.4, 10.6 ms | 153, 181, 93 ms | none |
| 75,000 | 74,944 | 10.1, 10.1, 10.8 ms | 15, 14, 20 ms | none |
| 100,000 | 99,925 | 10.3, 10.5, 10.3 ms | 17, 21, 16 ms | none |
| 125,000 | 124,899 | 10.8, 11.3, 10.7 ms | 20, 41, 17 ms | 0.04% |
| 150,000, after all of those in one lab | 149,061 | 20.2, 16.2, 12.7 ms | 230, 69, 30 ms | 0.9% |
| 150,000, in a new lab | 149,873 | 12.0, 12.7, 11.7 ms | 27, 27, 21 ms | none |
| c25f81b, alternately with those | 149,578 | 11.8, 12.0, 13.5 ms | 40, 25, 60 ms | 0.5% |
| 200,000, once for 10 s | 198,090 | 21 ms | 81 ms | 0.5% |

**These are better than the figures of 86110cd because of the machine, and not the code.** No work on speed came in between, and c25f81b, which
is much the same as 86110cd, takes the same processor time here. Earlier commits, and so the plot's other lines, were timed on a machine with AMD EPYC
cores, which waited up to 284 s in a round for their host. This one has as many Intel Xeon cores, and they waited 2 s. On the former, p99 was 26 to 41 ms at 100,000, and 52 to 80 ms at 150,000.

## Ten minutes

One run of each. Every history passed its check. [journal/stalls.md](stalls.md) says what changed between them.

| Commit | Offered | p50, p99 | Failed | Longest audit | Memory | Each minute's worst second, p99 in ms |
|---|---|---|---|---|---|---|
| 4f154fa | 75,000 | 13, 2,152 ms | 3.9% | 5.3 s | 4.5 GiB | 72, 48, 4,981, 121, 51, 5,210, 83, 2,949, 313, 5,243 |
| 841444f | 75,000 | 12.5, 1,253 ms | 8.0% | 15.9 s | 4.0 GiB | 93, 5,636, 4,948, 54, 5,669, 57, 140, 60, 6,062, 901 |
| 968d811, for seven minutes | 100,000 | 14.2, 44 ms | 0.02% | 1.8 s | 2.5 GiB | 147, 110, 87, 118, 99, at most 58, 97 |
| 5046145 | 100,000 | 13.2, 205 ms | 2.4% | 26.6 s | 2.8 GiB | 109, 82, 187, 139, 174, 401, 1,982, 532, 3,457, 1,966 |
| 663640f | 75,000 | 11.6, 133 ms | 1.5% | 3.7 s | 2.5 GiB | 43, 46, 46, 27, 41, 47, 32, 210, 3,195, 2,654 |
| A draft of 286b2fe, for eight minutes | 100,000 | 13.2, 45 ms | 0.01% | 3.6 s | 2.5 GiB | 94, at most 66, 89, 112, 176, 98, 98, 146 |
| 6041049, on a busy host | 100,000 | 15.3, 97 ms | 0.24% | 3.2 s | 2.6 GiB | 120, 115, 164, 272, 109, 176, 98, 112, 116, 168 |
| ac92c27 | 75,000 | 11.4, 31 ms | 0.12% | 2.7 s | 2.5 GiB | 180, 81, 766, 31, 30, 92, 30, 75, 46, 72 |
| 86110cd | 90,000 | 12.1, 35 ms | 0.01% | 1.8 s | 2.6 GiB | 132, 150, 67, 135, 203, 55, 32, 110, 66, 77 |
| **5293004**, on the quieter machine | **100,000** | **10.5, 23 ms** | 0.001% | 1.5 s | 2.6 GiB | 33, 27, 16, 49, 102, 37, 89, 182, 71, 31 |

    DURATION=600 WARMUP=5 PATIENCE=870 benchmarks/run.sh standard:75000

That needs about 70 GiB of disk. From 5046145 on, all but ac92c27 kept the generator's history in memory instead (`HISTORY`).

## Targets

Figures are of 5293004, unless another commit is named. Each is from one run of 8 to 15 s, unless more are given.

| | Must, and aim | Measured | |
|---|---|---|---|
| Transfers/s at p99 ≤ 50 ms, for ten minutes | 75,000; 150,000 | p99 23 ms at 100,000 | met; **aim not shown** |
| An audit of 5 million accounts under load | 5; 1 s | at most 1.5 s in that run, 2.8 s around an overload and 2.2 s around a kill. On the busier machine, 86110cd took 5.2 and 5.7 s around those | met here; aim missed |
| Resident memory per node | 4 GiB | at most 2.6 GiB | met |
| Server CPU per transfer, without reads or audits | 200; 100 µs | 146 µs at 75,000/s, and 96 µs at 150,000/s | met; the aim only at the higher rate |
| Server CPU per strong read | 15; 5 µs | 6.6 µs at 700,000/s | met; aim missed |
| Commit p50 and p99 at half the rate | 13, 25; 10, 15 ms | at worst 10.0 and 15 ms at 37,500/s, of three runs | aim just met |
| Read p99 of an idle account, at half the rate | 10; 5 ms | 3.1 ms with uniform traffic at 50,000/s | aim met |
| One hot account, of 200,000 | 45,000; 100,000/s | 100,000/s, credited at p99 20 ms and debited at 17 ms | aim met |
| A commit on a quiet cluster, p50 | 13 ms | 8.7 ms | met |
| Throughput at ε = 250 ms | 90%; 98% | 86110cd: 161,315/s against 167,728, both offered 200,000 | met; aim missed |
| Goodput at three times capacity | 80%; 95% | 196,237/s of 600,000, against 198,090 of 200,000 | aim met |
| p99 under 50 ms after a node dies | 5; 2 s | at 100,000/s, two seconds had 1,270 and 52 ms, and the next 15; 0.1% refused | met |
| The same, after an overload ends | 5; 2 s | at 100,000/s after 5 s at 400,000: two seconds had 893 and 721 ms, and no later one over 23. 86110cd had relapses on the busier machine | met |
| Zones 30 ms apart | | 86110cd: 74,500/s of 75,000; p50 68 ms, p99 84 ms | |
| The hostile mix, whose bursts are four times its rate | | p99 220 ms at 37,500/s and 293 at 60,000, and none failed | |

The comparison with PostgreSQL is [reported apart](../docs/measurements/postgres.md).

## Scaling

These runs are of earlier commits, on separate virtual machines, whose packets are dear. [scale-history.md](scale-history.md) has all of them, with their commits, and how to repeat them.

![Commit p99 by the load on each node](../benchmarks/results/scale/scaling.svg)

| | Target | Measured | |
|---|---|---|---|
| Uniform transfers for each 4-core node, at 80 against 20 | 80% | 9,900 against 11,800 a second, or 84%, with 2.7 cores busy and p99 over 100 ms | met at full stretch |
| The same at p99 ≤ 50 ms | 80% | 8,000 at 20. At 80, on other machines, p99 was 32 ms at 2,000 and 64 ms at 9,900 | **not shown** |
| The design load on 400 separate machines | | an earlier build: 400 nodes on 80 8-core machines, with 3.5 cores busy on each; verified | **not run** as such |
| Its commit p99, outside faults | 50 ms | about 100 ms | **missed** |
| Its faults | | none failed through a hot split and move, ε of 250 ms and a frozen leader; 41% failed while a zone was down | **missed** for the zone |
| The design rate and 5,000 clients, on 80 nodes and a later build | 50 ms | most seconds' p99 was 40 to 50 ms, with a zone down too. Over whole runs, with the zone's loss, it was 228 and 768 ms. None failed but as it came back: 156 and 1,254 of 9.75 million | met in most seconds |
| A hot account among nodes of different sizes | finds a large one | in three runs of three | met |
| Loading 60 million accounts | 15 minutes | 470 s on five nodes, and 196 s on 400 | met |
| A store five times a node's memory | | six times: 30,000 a second at p99 31 ms; restart 2.6 s, repair 134 s | met at 13 GB, not 37 |
| Disk for a transfer, on each replica | 250 bytes | 186 | met |
| An idle node, of 100 with 2,000 ranges | 2% of a core | 1.3% and 1.6% for the median, and at most 1.7% for all but the directory's, which took 2.1% and 2.5% | met by all but one |

![400 nodes on 80 machines](../benchmarks/results/scale/timeline-400.svg)

That run began with half a minute in which clients had no routes, and most transfers failed. This is the same trouble on 80 nodes, and its cure:

![5,000 clients on 80 nodes](../benchmarks/results/scale/crowd.svg)

[The rest of what fell short](scale-history.md#what-fell-short).

## The baseline

The baseline is **e987a53**, the first commit that does the whole job. The script is younger, so point it at that build:

    git worktree add ../baseline e987a53 && make -C ../baseline build
    export TALLYDB=../baseline/target/release/tallydb
    DURATION=15 benchmarks/run.sh standard:37500
    ACCOUNTS=20000 DURATION=4 WARMUP=1 benchmarks/run.sh \
        uniform:100 credit:10000 debit:10000 epsilon:250 credit:10000 debit:10000

| Three runs of e987a53 | Target | Median | Worst | |
|---|---|---|---|---|
| Commit on a quiet cluster, p50 | at most 2ε + 5 = 13 ms | 8.7 ms | 8.7 ms | met |
| The fastest commit | at least 2ε = 8 ms | 8.5 ms | 8.5 ms | met |
| One account, 10,000 credits/s, p50 and p99 | none fails | 9.6, 12.6 ms | 9.7, 44 ms | met |
| One account, 10,000 debits/s | none fails | 9.6, 48 ms | 9.6, 49 ms | met |
| The credits at ε = 250 ms | none fails | 502, 505 ms | 502, 506 ms | met |
| The debits at ε = 250 ms | none fails | 502, 505 ms | 502, 507 ms | met |
| Standard mix at 37,500/s, p50 and p99 | p99 at most 50 ms | 12.6, 209 ms | 18.4, 324 ms | missed |

The quiet commits are between two accounts picked at random from more than 20 ranges, so nearly all cross ranges. The
baseline was timed alternately with b153559, whose p99 at 37,500/s was 28 and 44 ms in the two runs that were captured. It was not timed at higher rates. The first table has three more runs.

## Five minutes, with skewed clocks

Three runs of 9e2fd42, each 300 s of the standard mix at 2,000 transfers a second on 100,000 accounts, in 70 to 72 ranges.
Four clocks were skewed, by +3, −3, +3.5 and −3.5 ms. Each kept history then passed `tallydb check`. The machine was busy
with other work, so these runs say nothing of speed. See [their output](../benchmarks/results/five-minutes.txt).

| Fault, about two minutes in | Commits in the history | Transfers with no answer in 5 s | Check |
|---|---|---|---|
| None | 600,000 | 0 | passed |
| Two nodes killed, and left dead | 600,000 | 0 | passed |
| All five killed, and started 5 s later | 593,989 | 9,862, of which 3,851 had committed | passed |

    export TALLYDB_DIR=/tmp/lab
    tallydb lab up --memory-mib 1024
    tallydb lab clock --node 1 --skew 3ms    # and so on
    tallydb bench --ranges 64 --rate 2000 --seconds 300 --history history &
    sleep 130; tallydb lab kill 2; tallydb lab kill 3; wait
    tallydb check history

## What fencing, fragments and weights cost

71188b4 was timed alternately with the commits that made atomicity independent of clocks, cut entries to size and weighed requests. The load was the
standard mix at 75,000 transfers a second, with the same hot accounts each time, on a shared host with 32 AMD EPYC cores. Every run verified, and no request failed.

| Commit | CPU for a transfer, µs | p50, ms | p99, ms |
|---|---|---|---|
| 71188b4 | 210, 210, 207, 192 | 11.6, 11.6, 12.0, 10.7 | 29, 29, 41, 16 |
| 5e5149a | 212, 211, 212, 200 | 13.6, 12.2, 12.5, 14.1 | 37, 39, 45, 27 |
| 71188b4, again | 185, 197, 196, 196, 200 | 17.2, 11.3, 11.4, 13.0, 11.5 | 32, 20, 20, 28, 24 |
| a55f62d | 200, 205, 192, 202, 204 | 13.0, 12.0, 14.6, 11.8, 11.7 | 33, 21, 27, 32, 22 |

So a transfer costs 1 to 3% more CPU, and the median p50 and p99 were worse both times, though their runs mostly overlap. In a profile no symbol gained more
than 0.2%. The guess is many small costs: measuring messages, weighing requests, and four more bytes in each attempt's name. At 5,000 and 125,000 a second, and on
the hostile mix, four pairs of runs with 5e5149a showed no clear difference.

Funding the accounts, with transfers of 1,001 legs, takes 16% longer: 23.3 s against 20.1. With every transaction weighing 1 it took 6% longer, so most of that is the
weights. They stay, since they are what keeps a payroll batch from filling a node's memory.

## Before history was stored by time

On 5293004, one run of ten minutes at 100,000 a second had a p99 of 23 ms, on a quiet host with Intel Xeon cores. 150,000 held for 15 s in a new lab, and would not have
fitted the disk for ten minutes. The runs are in [5293004.txt](../benchmarks/results/5293004.txt).
