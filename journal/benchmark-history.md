# Benchmarks, commit by commit

**Decision.** [The benchmarks page](../docs/measurements/benchmarks.md) keeps the newest figures. The comparisons between commits, and against targets, are kept here.

**Status.** A record. The targets ("must, and aim") are goals that the project set out with, and no outside standard.

**Prior art.** Open-loop load, with latency counted from when a request was due, avoids what Gil Tene calls coordinated omission.

The newest comparison with the targets is [at the end](#targets-at-21e73ea). The record begins earlier, with 5293004.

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

## Before tenures had threads of their own

These figures are of b799102, unless another commit is named, on a quiet host with AMD EPYC cores. The runs are in [b799102.txt](../benchmarks/results/b799102.txt).
Each node's one state-machine thread took 25 µs a transfer, and was about 80% busy at 150,000 a second.

### Latency against throughput

The workload is [the standard mix](../docs/measurements/benchmarks.md#how-it-was-measured). The two commits were timed alternately,
three times each, for 15 s at each rate.

| Offered/s | Commit | CPU for a transfer with its reads, µs | p50, ms | p99, ms | Reads' p99, ms | Refused, worst |
|---|---|---|---|---|---|---|
| 5,000 | 71188b4 | 1,172, 1,161, 1,407 | 9.6, 9.6, 9.5 | 12, 14, 12 | 15, 17, 15 | none |
| | b799102 | 508, 571, 544 | 11.1, 11.2, 11.1 | 14, 14, 14 | 18, 18, 18 | none |
| 75,000 | 71188b4 | 194, 197, 194 | 11.2, 11.0, 11.0 | 23, 21, 26 | 26, 24, 27 | none |
| | b799102 | 116, 121, 116 | 11.8, 11.8, 11.8 | 17, 18, 17 | 27, 27, 27 | none |
| 125,000 | 71188b4 | 148, 144, 143 | 13.4, 12.4, 12.8 | 48, 54, 67 | 47, 51, 65 | 0.3% |
| | b799102 | 97, 99, 93 | 12.1, 12.1, 12.0 | 21, 19, 17 | 29, 28, 28 | none |
| 160,000 | 71188b4 | 123, 126, 123 | 19.8, 14.6, 19.9 | 66, 58, 66 | 77, 59, 75 | 1.1% |
| | b799102 | 88, 88, 87 | 12.6, 12.9, 12.4 | 43, 35, 30 | 327, 374, 69 | none |
| 200,000 | 71188b4 | 122, 119, 112 | 58, 38, 51 | 119, 88, 91 | 207, 115, 157 | 16% |
| | b799102 | 82, 80, 83 | 16, 22, 15 | 53, 64, 64 | 1,003, 601, 699 | no transfer; 10% of reads |
| The hostile mix, 37,500 | 71188b4 | 434, 437, 447 | 15.4, 14.1, 15.2 | 222, 150, 227 | 242, 150, 220 | 172 reads |
| | b799102 | 335, 332, 347 | 13.1, 13.3, 13.2 | 123, 129, 137 | 112, 110, 113 | none |

At 5,000 a second the five nodes take 2.5 to 2.9 cores, against 5.8 to 7.0. Batching in time slots
pays for that with 1.5 ms of p50. Near saturation, reads now wait longer than they did. The hostile
mix has 14% more declines than it had.

### Ten minutes

| Offered/s | p50, p99 | Failed | CPU for a transfer | Longest audit | Memory of a node | Each minute's worst second, p99 in ms |
|---|---|---|---|---|---|---|
| 150,000 | 12.3, 27 ms | none | 95 µs | 1.8 s | 2.4 GiB | 34, 94, 27, 37, 43, 46, 52, 161, 38, 47 |

    DURATION=600 WARMUP=20 PATIENCE=830 benchmarks/run.sh standard:150000

The servers took 853 s of CPU in the first whole minute, and 869 s in the last, with 90 million
transfers stored.

### Storage

Bytes are for one transfer on one replica, and CPU is for all five. Each row is one run at 150,000 a
second; the short ones are of d87c82d. "Kept" is how the engine's folder grew, so it includes any
merge that was under way.

| Ids | Run | Kept | Written, with the log | Storage CPU |
|---|---|---|---|---|
| 16 hexadecimal digits | 600 s | 72 | 369 | 20.7 µs |
| The same | 75 s | 71 | 416 | 20.9 µs |
| Random UUIDs | 75 s | 92 | 481 | 23.2 µs |
| UUIDs in order of time | 75 s | 84 | 445 | 25.1 µs |

### Reading the past

One run of `history:75000`, which adds statements, reads and audits of the past, and retries of old
ids. Its past was at most 70 s long. Commits had a p99 of 17 ms beside them.

| p99, ms | A busy account | A quiet one |
|---|---|---|
| A balance at a past moment | 7.6 | 8.8 |
| A page of 20 entries from a past moment | 7.7 | 9.0 |
| The newest page, which is a strong read | 35 | 13 |

The slowest audit of a past moment took 0.42 s, and the slowest of the present 0.82 s.

### One hot account

One run of 12 s each, at 150,000 transfers a second with no reads. Credited, the account had a p99
of 35 ms. Debited, it had a p99 of 543 ms.

## Targets at 21e73ea

[The benchmarks page](../docs/measurements/benchmarks.md) has the conditions, and [21e73ea.txt](../benchmarks/results/21e73ea.txt) the runs. Each figure is from one run, unless more are given.

| | Must; aim | Measured | |
|---|---|---|---|
| Transfers/s at p99 ≤ 50 ms, for ten minutes | 200,000; 300,000 | 200,000 at 32 ms. For 12 s, 250,000 at 42 ms and 300,000 at 53 | met; aim missed |
| CPU for a transfer with its reads, at that rate | 80; 48 µs | 78 µs | met |
| The same without reads | 58; 35 µs | 64 µs | **missed** |
| Cores at 5,000 a second, with p50 ≤ 12 ms | 3; 1.5 | 3.5, 3.1 and 3.1, with p50 at most 11.4 ms | **missed** |
| p50 and p99 at half the top rate | 13, 25; 10, 15 ms | p50 at most 12.2 ms; p99 17, 18 and 27 | met in two runs of three |
| One hot account | 150,000; 250,000/s | credited, p99 22 ms; debited, 146,670/s at p99 1,067 ms | met; **missed** for a new hot payer |
| The streaming call, against the Rust client's rate | 60; 85% | 150,000/s at p99 29 ms, which is 75% of 200,000 and 60% of 250,000. No more was tried | met |
| CPU for one HTTP read, and for one in a batch | 45, 7; 30, 4 µs | 96 and 9.7 µs, below saturation | **missed** |
| Throughput at ε = 250 ms, against 4 ms | 96; 99% | 96.1% of 200,000, below saturation, with none refused | met |
| The hostile mix at p99 ≤ 50 ms | 37,500; 75,000/s | p99 116, 95 and 99 ms at 37,500 | **missed** |
| Bytes kept for a transfer | 70; 50 | 67 | met |
| Bytes written for it | 550; 350 | 316 | aim met |
| Storage CPU for it | 22; 13 µs | 21.4 µs | met |
| CPU at 150 million transfers stored, against 10 million | +10; +3% | +2.5% from the first minute to the last, and +4.5% over three of each, at up to 122 million | met as far as it was run |
| An audit of the past, against one of now | 2; 1.2 times | 0.27 s against 0.52, with a past of 33 s | aim met |
| An audit of 5 million accounts under load | 1; 0.3 s | at most 2.0 s in the ten minutes, and 0.7 s in short runs at ε = 4 ms | **missed** |
| p99 of a past balance or a statement's page | 20; 10 ms | at most 16 ms, but 36 for a busy account's newest page | **missed** for that page |
| Resident memory | 4 GiB | 2.5 GiB | met |
| From commit to a feed's consumer, p99 | 500; 150 ms | 262 and 261 ms | met |
| One consumer's rate | 150,000; 500,000/s | 580,000 and 533,000, reading again with no load | aim met |
| Cost of the archive and one full feed | 15; 5% | 36 and 35% of CPU, with an age of 10 s; p99 19 and 20 ms against 17 | **missed** |

## What boot tokens, lanes and the history's id cost

Commit 1053b3a0 (0.1.0) against 1b617ff5, built without SQL, and timed alternately three times each on 32 AMD EPYC cores. Each rate had a new lab of five nodes:

    tallydb bench --dir D --workload standard --accounts 5000000 --rate R --seconds 20 --warmup 3 --seed 1 --json

| Offered/s | Commit | CPU for a transfer with its reads, µs | p50, ms | p99, ms | Reads' p99, ms |
|---|---|---|---|---|---|
| 5,000 | 1053b3a0 | 1,295, 1,223, 1,297 | 11.5, 11.4, 11.5 | 16.3, 15.7, 15.6 | 25.7, 25.2, 25.1 |
| | 1b617ff5 | 1,301, 1,248, 1,427 | 11.4, 11.5, 11.5 | 15.6, 17.0, 16.0 | 24.8, 25.4, 26.3 |
| 100,000 | 1053b3a0 | 136.9, 143.8, 141.6 | 14.7, 15.2, 18.1 | 41.8, 53.2, 46.0 | 51.9, 58.2, 61.2 |
| | 1b617ff5 | 142.2, 144.0, 145.1 | 14.4, 15.0, 15.1 | 102.7, 59.7, 75.9 | 100.9, 62.8, 79.3 |
| 200,000 | 1053b3a0 | 76.0, 77.7, 77.4 | 29.8, 24.9, 28.7 | 71.8, 51.1, 87.7 | 128.8, 109.7, 137.5 |
| | 1b617ff5 | 78.9, 79.4, 79.0 | 24.3, 25.2, 24.0 | 46.3, 53.7, 45.3 | 116.5, 140.9, 122.8 |

Every answer was checked and right, and no request failed. The median CPU rose by 0.5 to 2%.

**At 100,000 a second, every run of the new commit has a worse p99 than any run of the old.** The cause was not looked for. The p50 did not move, and the p99 at twice the rate is lower, so it looks
like a few stalls and not a cost of each commit. That is a guess. The lower p99 at 200,000 is no gain: the cores waited for the host for 26, 3 and 42 s in the old commit's runs, and for 3 to 5 s in the new one's.
The changes were timed only together.
