# Benchmarks, commit by commit

**Decision.** [The benchmarks page](../docs/measurements/benchmarks.md) keeps the newest figures. The comparisons between commits, and against targets, are kept here.

**Status.** A record. The targets ("must, and aim") are goals that the project set out with, and no outside standard.

**Prior art.** Open-loop load, with latency counted from when a request was due, avoids what Gil Tene calls coordinated omission.

The newest comparison with the targets is [of 21e73ea](#targets-at-21e73ea), and the newest runs are [of 47733e2](#47733e2-against-1053b3a). The record begins earlier, with 5293004.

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

## What the fixes of bugs cost at eb0a907

This describes eb0a907, whose log took two rounds of syncs. [The second has since gone](one-round-of-syncs.md).

**Five nodes still commit 200,000 transfers a second, but at a p99 of 62 ms in place of 29, which misses the target of 50.** The median strong read
takes 2.2 to 3.4 times as long. A transfer takes 6 to 23% more CPU under heavy load, and 2.2 times as much at 5,000 a second.
No transfer or read was refused or failed in any run, and the generator's checks found no wrong answer.

Commit 4ba760e is from before the fixes, and eb0a907 has all but the last few. The two were built without SQL and timed
alternately, three times each, on 32 AMD EPYC cores. Each run had a new lab, and 20 s of the standard mix at each rate.
The labs shared one ext4 volume on a virtual disk, where a synced write of 4 KiB took 0.2 to 0.3 ms with no load.

    SEED=1 DURATION=20 DETAIL=threads benchmarks/run.sh standard:5000 standard:100000 standard:200000

| Offered/s | Commit | CPU for a transfer with its reads, µs | p50, ms | p99, ms | Reads' p50, ms | Reads' p99, ms | Written, bytes |
|---|---|---|---|---|---|---|---|
| 5,000 | 4ba760e | 612, 745, 655 | 11.2, 11.6, 11.3 | 15.0, 16.1, 15.4 | 2.1, 2.2, 2.1 | 18.7, 20.3, 19.5 | 2,789, 3,108, 2,939 |
| | eb0a907 | 1,432, 1,401, 1,441 | 11.5, 11.5, 11.5 | 16.2, 16.4, 16.1 | 4.6, 4.6, 4.6 | 25.9, 26.4, 26.8 | 5,017, 5,252, 4,935 |
| 100,000 | 4ba760e | 117.2, 124.8, 110.1 | 12.0, 13.5, 12.0 | 17.1, 27.6, 17.6 | 2.2, 2.7, 2.2 | 27.1, 36.9, 27.5 | 491, 489, 488 |
| | eb0a907 | 144.5, 145.0, 143.5 | 16.4, 15.9, 16.4 | 44.3, 44.2, 56.2 | 6.9, 6.7, 6.8 | 60.1, 54.0, 59.8 | 648, 648, 645 |
| 200,000 | 4ba760e | 71.4, 69.4, 73.6 | 19.4, 26.3, 19.7 | 28.6, 47.7, 28.7 | 3.7, 6.6, 3.8 | 41.2, 71.2, 43.2 | 304, 298, 300 |
| | eb0a907 | 75.9, 79.4, 75.8 | 25.3, 28.5, 26.9 | 59.2, 65.2, 61.8 | 12.2, 13.8, 13.1 | 99.4, 150.5, 110.7 | 460, 475, 459 |

The host was busy in the second run of 4ba760e: the cores waited for it for 1, 159 and 5 s in that commit's runs, and for 13, 14 and 15 s in the runs of eb0a907.
These comparisons are between the medians of the three runs, so they may overstate the cost a little. But at the two higher rates, every run of eb0a907 had a higher p99 than even that busy run.

- **Commits'** p50 rose by 0.2, 4.4 and 7.2 ms at the three rates, and their p99 by 0.8, 27 and 33 ms. Only the busy run overlaps with those of eb0a907.
- **Reads'** p50 rose by 2.5, 4.6 and 9.3 ms, and their p99 by 7, 32 and 68 ms.
- **CPU** rose by 119%, 23% and 6%. At 5,000 a second, the five nodes take 7.2 cores in place of 3.3. The new `sync` threads take 154, 5.7 and 2.2 µs for a transfer.
- **Each replica writes** 159 and 160 more bytes for a transfer at the two higher rates, which is 33% and 53% more.

The same comparison was made three times before, with fewer of the fixes. Commit d05cb23 has ReadIndex and the log's mirror, but syncs once for each write,
and lacks the byte budgets for answers on their way. Its host was quieter. Commit 63b4100 has the second round of syncs and the budgets. Its host was busy, and more so for 4ba760e.
Commit 786ab3d came next. Its host was busy at times, and more so for 786ab3d.
These are their medians, with those of 4ba760e on the same host in brackets:

| Offered/s | Commit | CPU for a transfer with its reads, µs | p50, ms | p99, ms | Reads' p50, ms | Reads' p99, ms |
|---|---|---|---|---|---|---|
| 5,000 | d05cb23 | 670 (585) | 11.4 (11.2) | 15.5 (15.6) | 5.4 (2.1) | 23.1 (18.8) |
| | 63b4100 | 1,462 (657) | 11.7 (11.3) | 17.9 (17.2) | 4.6 (2.1) | 27.0 (19.6) |
| | 786ab3d | 1,452 (734) | 11.6 (11.5) | 16.0 (15.8) | 4.6 (2.1) | 26.2 (20.0) |
| 100,000 | d05cb23 | 133.6 (109.6) | 12.3 (12.0) | 17.5 (17.6) | 5.8 (2.2) | 31.5 (27.4) |
| | 63b4100 | 137.4 (117.4) | 16.9 (13.3) | 43.8 (25.5) | 6.8 (2.6) | 57.2 (35.3) |
| | 786ab3d | 143.7 (118.5) | 17.4 (12.0) | 44.9 (17.5) | 7.2 (2.2) | 75.8 (27.3) |
| 200,000 | d05cb23 | 73.3 (72.4) | 20.0 (19.6) | 32.1 (27.9) | 10.1 (3.8) | 53.4 (43.0) |
| | 63b4100 | 72.8 (70.9) | 25.0 (19.8) | 55.9 (38.1) | 11.8 (3.9) | 115.3 (50.3) |
| | 786ab3d | 76.7 (73.0) | 28.6 (20.0) | 64.9 (31.8) | 14.0 (3.9) | 119.9 (46.1) |

The figures of eb0a907 are close to those of 786ab3d. But no two of these four commits were timed side by side, so a small cost of the later fixes would not show.

The fixes were not measured apart, so these causes are only likely:

- The slower median read comes from [ReadIndex](bugs/bug-29-suspended-leader.md), which adds a round trip to each.
- The bytes come from [the log's mirror](bugs/bug-102-damaged-framing-costs-a-store.md).
- The slower commits, and the reads that wait for them, are new since d05cb23. A write to the log now makes
  [four syncs in two rounds](bugs/bug-102-damaged-framing-costs-a-store.md#the-last-batch-after-a-power-cut), in place of one.
- The CPU at 5,000 a second is new too, and the `sync` threads are about a fifth of the rise. A node at that load takes its turns in [time slots](cadence.md)
  only while its commits are durable within 11 ms, and the second round of syncs may use up that slack. Whether the nodes left their slots was not recorded.

## One round of syncs, and leadership checked by pairs

Commit c80d911 has admission by delay. Commit e0b5326 adds [one round of syncs](one-round-of-syncs.md), the check of leadership by pairs of nodes, and the memory tree, which were not timed apart.
The two ran alternately, three times each, on 32 quiet cores. Each run was one lab of 5 million accounts, with 10 s of the standard mix at each rate in order, after 3 s of warm-up.

| Offered/s | Commit | p50, ms | p99, ms | Reads' p50, ms | CPU | Written for a transfer by a replica, bytes |
|---|---|---|---|---|---|---|
| 5,000 | c80d911 | 11.4, 11.4, 11.6 | 15.6, 15.2, 16.6 | 4.6 | 6.2, 6.7, 6.6 cores | |
| | e0b5326 | 11.2, 11.2, 11.1 | 14.4, 15.9, 14.5 | 5.2 | 3.0, 3.4, 3.1 cores | |
| 100,000 | c80d911 | 15, 14.8, 15.6 | 89, 62, 122 | 6.2 | 134, 133, 139 µs | 670 |
| | e0b5326 | 12.3, 12.4, 12.3 | 18.4, 19.7, 17.6 | 5.7 | 124, 136, 129 µs | 930 |
| 200,000 | c80d911 | 21.9, 23.8, 24.7 | 82, 157, 90 | 11.6 | 71, 74, 76 µs | 555 |
| | e0b5326 | 20.4, 20.7, 20.2 | 35, 34, 80 | 10.4 | 71, 73, 70 µs | 740 |
| 300,000 | c80d911 | 32, 35, 40 | 159, 87, 111 | 19 | 58, 59, 60 µs | 405 |
| | e0b5326 | 29, 31, 27 | 65, 1391, 62 | 17 | 59, 66, 60 µs | 430 |

At 300,000, the first run of c80d911 refused 371,000 reads. **The second of e0b5326 collapsed** from its seventh second: each second's p99 was 40, 55, 41, 44, 49, 48, 406, 991, 1794, 1884 and 2671 ms.
It committed 262,000 a second, refused 230,000 transfers and failed 1.15 million reads, and its use of cores did not rise.

The reads of e0b5326 had a p99 of 22, 32, 58 and 110 ms at the four rates. Its busiest threads, in µs for a transfer:

| Offered/s | Threads |
|---|---|
| 5,000 | node 165, frames 152, calls 116, log 89, sync 34, engine 15 |
| 100,000 | node 38, calls 27, frames 26, log 11, engine 7, query 6 |
| 200,000 | node 18, calls 13, tenures 8, frames 7, engine 6.8, log 6, flush 6, query 2 |
| 300,000 | node 15, calls 11, tenures 7.3, engine 7, flush 5.4, log 4.8, frames 4.7 |

## 60496bf against 1053b3a

Commits 1053b3a (0.1.0) and 60496bf were built without SQL and timed alternately, three times each, on 32 AMD EPYC cores. Each used its own generator, and random seeds.
Each case had 3 s of warm-up and 8 s of load, which is [the standard mix](../docs/measurements/benchmarks.md#how-it-was-measured) unless its row says otherwise. No check found a wrong answer.
Each line below is one lab. Commit 1053b3a ran only the cases for which it has a row.

    export DURATION=8 PATIENCE=70
    benchmarks/run.sh standard:{5000,100000,200000,300000,350000,400000} transfers:350000
    export ACCOUNTS=1000000
    benchmarks/run.sh hostile:37500 epsilon:250 standard:200000
    IDS=uuid7 benchmarks/run.sh debit:150000
    VIA=stream benchmarks/run.sh standard:210000

| Offered/s | Commit | Committed, thousands/s | p50, ms | p99, ms | Reads' p99, ms | CPU for a transfer, µs | Failed, transfers+reads |
|---|---|---|---|---|---|---|---|
| 5,000 | 1053b3a | 5, 5, 5 | 11.4, 11.5, 11.6 | 15.4, 15.6, 16.7 | 25, 26, 26 | 1347, 1211, 1416 | none |
| | 60496bf | 5, 5, 5 | 11.6, 12.1, 12 | 16, 16.6, 16.4 | 25, 26, 26 | 702, 759, 762 | none |
| 100,000 | 1053b3a | 100, 100, 100 | 17.5, 15.8, 21.4 | 42.5, 51.5, 49.6 | 65, 54, 74 | 140, 140, 143 | none |
| | 60496bf | 100, 100, 100 | 13.1, 17.9, 43.4 | 24.6, 40.3, 147.3 | 37, 60, 196 | 130, 133, 106 | none |
| 200,000 | 1053b3a | 199, 199, 199 | 27.4, 22.4, 40.4 | 46.8, 77.6, 76.7 | 141, 96, 158 | 74, 75, 72 | none |
| | 60496bf | 200, 200, 199 | 15.5, 21.4, 19 | 48.7, 45, 42 | 54, 66, 59 | 83, 78, 79 | none |
| 300,000 | 1053b3a | 291, 299, 219 | 52.8, 37.3, 194.6 | 493.3, 87, 1111 | 950, 398, 1156 | 57, 59, 60 | 0+1,336,223; 0+3,397; 589,313+3,925,141 |
| | 60496bf | 299, 299, 299 | 20.4, 33.5, 40.3 | 57.1, 64.4, 86.7 | 161, 100, 121 | 58, 55, 54 | none |
| 350,000 | 1053b3a | 308, 338, 186 | 87.8, 65.2, 292.9 | 1078.3, 608.3, 740.9 | 1004, 864, 1226 | 56, 56, 72 | 225,334+5,311,231; 0+3,243,958; 1,193,454+5,092,504 |
| | 60496bf | 349, 348, 343 | 28.4, 50.9, 69.1 | 80.1, 146.7, 200.2 | 110, 208, 294 | 57, 53, 51 | none; none; 0+174,695 |
| 400,000 | 60496bf | 398, 396, 397 | 29, 46.8, 127.3 | 64, 196.5, 519.4 | 93, 224, 478 | 47, 45, 44 | none; 0+167,921; 0+1,773,859 |
| 350,000, with no reads | 60496bf | 344, 346, 349 | 17.3, 18.6, 16.8 | 161.5, 207, 71.1 | | 46, 47, 47 | none |
| The hostile mix, 37,500 | 1053b3a | 31, 31, 31 | 22.4, 17.1, 32 | 149.6, 120.5, 197.9 | 140, 107, 129 | 423, 475, 406 | none |
| | 60496bf | 31, 32, 31 | 14.9, 16.3, 16.3 | 116.2, 119.5, 142 | 108, 96, 104 | 437, 445, 417 | none |
| 200,000 at ε = 250 ms | 60496bf | 188, 188, 188 | 504.8, 508.2, 505.3 | 725.5, 567.8, 561.7 | 662, 550, 541 | 83, 76, 81 | none |
| One payer, 150,000 | 1053b3a | 80, 84, 85 | 66.4, 63.8, 65.5 | 1028.1, 86.4, 83.1 | | 87, 81, 85 | 551,930+0; 526,635+0; 515,089+0 |
| | 60496bf | 150, 150, 150 | 17.8, 18, 21.3 | 42.1, 43.1, 51.3 | | 48, 48, 48 | none |
| The streaming call, 210,000 | 60496bf | 210, 209, 209 | 21.2, 29.1, 24.6 | 39.8, 113.9, 47.4 | 64, 150, 73 | 96, 88, 93 | none |

The host was busy at times. The cores waited for it for 77, 3 and 284 s in the runs of 1053b3a, and for 15, 159 and 213 s in those of 60496bf, which were 1.4 times as long.
So small differences in p99 mean little.

- **Better:** at 300,000 a second nothing fails, where 1053b3a failed reads in every run. One payer gets all 150,000 a second, against 80,000 to 85,000.
  At 5,000 a second the nodes take 3.5 to 3.8 cores, against 6.0 to 7.1.
- **Worse:** at 200,000 a second a transfer takes 6% more CPU, by the medians. At 5,000 the median read takes 5.6 to 6.1 ms, against 4.5 to 4.7.
  At 200,000 the largest node holds 2,009 to 2,329 MiB, against 1,860 to 1,935.
- At ε = 250 ms nothing failed: the lower rate comes from the half second of waiting for the last transfer.

No run of 60496bf collapsed at 300,000, but the collapse above began in a seventh second,
and these runs had only eight: they do not show that it has gone. The hot payer, which at 21e73ea had a p99 of 1,067 ms with 2.1% refused, had 42 to 51 ms with none, though with fewer accounts and other ids.

These are the lines of all six runs, in order, with some fields left out. `vcpu_wait_s` is how long the cores waited for their host, and `epsilon:250` applies to the next line only.

```text
1053b3a, run 1: vcpu_wait_s=76.94
standard:5000 tps=4992 failed=0+0 commit=8.7/11.4/15.4 read=4.5/24.7 us=1346.8 cores=6.7+0.4 mib=1799 ok
standard:100000 tps=99816 failed=0+0 commit=8.9/17.5/42.5 read=7.6/64.6 us=140.4 cores=14+2.7 mib=1802 ok
standard:200000 tps=199291 failed=0+0 commit=12.2/27.4/46.8 read=13.3/140.7 us=74.3 cores=14.8+4.8 mib=1934 ok
standard:300000 tps=291016 failed=0+1336223 commit=16.2/52.8/493.3 read=302.3/949.8 us=57.2 cores=16.7+6.4 mib=2097 ok
standard:350000 tps=308337 failed=225334+5311231 overloaded=225334 commit=21.5/87.8/1078.3 read=588.3/1004 us=55.8 cores=17.2+6.5 kept=-37 mib=2463 ok
hostile:37500 tps=31126 failed=0+0 commit=9/22.4/149.6 read=30.7/140.4 us=422.8 cores=14.7+3.6 mib=1282 ok
debit:150000 tps=80420 failed=551930+0 overloaded=551930 commit=47.9/66.4/1028.1 read=0/0 us=86.8 cores=7+0.6 mib=1301 ok
60496bf, run 1: vcpu_wait_s=15.08
standard:5000 tps=4992 failed=0+0 commit=9.3/11.6/16 read=5.6/24.7 us=702.3 cores=3.5+0.3 mib=1967 ok
standard:100000 tps=99841 failed=0+0 commit=8.9/13.1/24.6 read=6.3/37.2 us=129.5 cores=12.9+2.1 mib=1975 ok
standard:200000 tps=199609 failed=0+0 commit=8.9/15.5/48.7 read=7.9/53.9 us=82.7 cores=16.5+4 mib=2009 ok
standard:300000 tps=299285 failed=0+0 commit=9.3/20.4/57.1 read=11.5/161.2 us=58 cores=17.4+5.7 mib=2012 ok
standard:350000 tps=348957 failed=0+0 commit=9.4/28.4/80.1 read=17.5/109.8 us=57 cores=19.9+5.9 mib=2242 ok
standard:400000 tps=398407 failed=0+0 commit=10/29/64 read=17.9/93.2 us=46.6 cores=18.6+6.8 mib=2345 ok
transfers:350000 tps=344397 failed=0+0 commit=9.1/17.3/161.5 read=0/0 us=46.3 cores=15.9+1.7 mib=2378 ok
hostile:37500 tps=31486 failed=0+0 commit=8.8/14.9/116.2 read=19.4/108 us=436.8 cores=15.3+3.1 mib=1394 ok
epsilon:250
standard:200000 tps=187672 failed=0+0 commit=500.7/504.8/725.5 read=363.8/662 us=82.6 cores=15.5+4.1 mib=1543 ok
debit:150000 tps=149662 failed=0+0 commit=9.3/17.8/42.1 read=0/0 us=48.4 cores=7.2+0.5 mib=1622 ok
standard:210000 tps=209502 failed=0+0 commit=9.4/21.2/39.8 read=14/64.3 us=96.3 cores=20.2+3.6 mib=1558 ok
1053b3a, run 2: vcpu_wait_s=2.88
standard:5000 tps=4992 failed=0+0 commit=8.6/11.5/15.6 read=4.7/26 us=1211 cores=6+0.4 mib=1794 ok
standard:100000 tps=99842 failed=0+0 commit=8.8/15.8/51.5 read=6.6/54 us=140.5 cores=14+2.7 mib=1796 ok
standard:200000 tps=199130 failed=0+0 commit=10.5/22.4/77.6 read=10.7/96.2 us=75.3 cores=15+5 mib=1860 ok
standard:300000 tps=298691 failed=0+3397 commit=14.4/37.3/87 read=48.1/397.8 us=58.8 cores=17.6+6.7 mib=2035 ok
standard:350000 tps=337521 failed=0+3243958 commit=18/65.2/608.3 read=244.1/864.3 us=56.2 cores=19+6.8 mib=2259 ok
hostile:37500 tps=31374 failed=0+0 commit=8.7/17.1/120.5 read=25.7/107.1 us=474.9 cores=16.6+3.9 mib=1284 ok
debit:150000 tps=83574 failed=526635+0 overloaded=526635 commit=48.4/63.8/86.4 read=0/0 us=81.2 cores=6.8+0.6 mib=1346 ok
60496bf, run 2: vcpu_wait_s=158.5
standard:5000 tps=4992 failed=0+0 commit=9.5/12.1/16.6 read=6.1/26.4 us=758.8 cores=3.8+0.3 mib=2322 ok
standard:100000 tps=99793 failed=0+0 commit=8.8/17.9/40.3 read=9.3/60.2 us=132.8 cores=13.3+2.3 mib=2325 ok
standard:200000 tps=199603 failed=0+0 commit=9.3/21.4/45 read=11.8/65.8 us=77.5 cores=15.5+3.9 mib=2329 ok
standard:300000 tps=298662 failed=0+0 commit=10.5/33.5/64.4 read=20/99.5 us=55.4 cores=16.5+5.6 mib=2331 ok
standard:350000 tps=347654 failed=0+0 commit=11.3/50.9/146.7 read=37.8/207.6 us=53.2 cores=18.5+5.9 kept=-28 mib=2403 ok
standard:400000 tps=395696 failed=0+167921 commit=11.4/46.8/196.5 read=33.2/224.4 us=45.2 cores=17.9+6.6 mib=2436 ok
transfers:350000 tps=345840 failed=0+0 commit=9.1/18.6/207 read=0/0 us=46.8 cores=16.2+1.8 mib=2437 ok
hostile:37500 tps=31583 failed=0+0 commit=8.9/16.3/119.5 read=21.3/96 us=444.6 cores=15.6+3 mib=1405 ok
epsilon:250
standard:200000 tps=188003 failed=0+0 commit=501/508.2/567.8 read=364/550.4 us=75.7 cores=14.2+4 mib=1475 ok
debit:150000 tps=149629 failed=0+0 commit=9.3/18/43.1 read=0/0 us=47.6 cores=7.1+0.5 mib=1628 ok
standard:210000 tps=209337 failed=0+0 commit=9.6/29.1/113.9 read=21.2/150 us=88.1 cores=18.4+3.5 mib=1646 ok
1053b3a, run 3: vcpu_wait_s=284.12
standard:5000 tps=4993 failed=0+0 commit=8.7/11.6/16.7 read=4.6/26.4 us=1416.3 cores=7.1+0.4 mib=1794 ok
standard:100000 tps=99752 failed=0+0 commit=9.3/21.4/49.6 read=9.1/74.4 us=143.1 cores=14.3+2.9 mib=1798 ok
standard:200000 tps=199097 failed=0+0 commit=12.5/40.4/76.7 read=23/158.3 us=72.3 cores=14.4+4.9 mib=1935 ok
standard:300000 tps=218905 failed=589313+3925141 overloaded=589313 commit=29.3/194.6/1111 read=527.4/1156.1 us=60.4 cores=13.2+6.3 mib=2081 ok
standard:350000 tps=186313 failed=1193454+5092504 overloaded=1193454 commit=49.7/292.9/740.9 read=581.1/1225.7 us=72.3 cores=13.5+6.4 mib=2439 ok
hostile:37500 tps=30907 failed=0+0 commit=9.2/32/197.9 read=41.8/129.2 us=406.5 cores=14.1+3.5 mib=1357 ok
debit:150000 tps=84963 failed=515089+0 overloaded=515089 commit=47.7/65.5/83.1 read=0/0 us=84.9 cores=7.2+0.6 mib=1306 ok
60496bf, run 3: vcpu_wait_s=212.71
standard:5000 tps=4992 failed=0+0 commit=9.5/12/16.4 read=6/25.9 us=761.5 cores=3.8+0.3 mib=2050 ok
standard:100000 tps=99573 failed=0+0 commit=9.3/43.4/147.3 read=26.3/195.8 us=106.5 cores=10.6+2.1 mib=2132 ok
standard:200000 tps=199441 failed=0+0 commit=9.2/19/42 read=10.4/59 us=78.6 cores=15.7+3.9 mib=2236 ok
standard:300000 tps=298919 failed=0+0 commit=11.6/40.3/86.7 read=26.9/120.9 us=54 cores=16.1+5.3 mib=2271 ok
standard:350000 tps=343452 failed=0+174695 commit=14.8/69.1/200.2 read=52.7/293.6 us=51.2 cores=17.6+5.9 mib=2542 ok
standard:400000 tps=396659 failed=0+1773859 commit=19.7/127.3/519.4 read=122.2/478.2 us=43.6 cores=17.3+7 kept=-34 mib=2748 ok
transfers:350000 tps=349342 failed=0+0 commit=9.1/16.8/71.1 read=0/0 us=47.3 cores=16.5+1.8 mib=2749 ok
hostile:37500 tps=31380 failed=0+0 commit=8.9/16.3/142 read=21.7/104 us=416.9 cores=14.6+3 mib=1451 ok
epsilon:250
standard:200000 tps=188041 failed=0+0 commit=500.7/505.3/561.7 read=358.4/540.7 us=81.4 cores=15.3+4.1 mib=1516 ok
debit:150000 tps=149663 failed=0+0 commit=9.3/21.3/51.3 read=0/0 us=47.9 cores=7.2+0.5 mib=1771 ok
standard:210000 tps=209279 failed=0+0 commit=9.7/24.6/47.4 read=16.8/73.3 us=93.4 cores=19.5+3.5 mib=1606 ok
```

## 47733e2 against 1053b3a

[The benchmarks page](earlier-benchmarks.md#against-010) has the method and the table, and [47733e2.txt](../benchmarks/results/47733e2.txt) the runs.
Each high rate had 30 s in a new lab, where those of 60496bf had 8 s each in one lab, so the two tables do not compare.

- **The target was missed.** At 200,000 a second the p99 was 47, 70 and 63 ms, and 1053b3a's was 49, 61 and 53. Less CPU and a lower median did not shorten the tail, and a replica writes 16% more.
- **300,000 was worse than 350,000** in every run: 478, 178 and 642 ms, against 100, 98 and 115. The host's wait can explain only the third. 350,000 was the first heavy case of a run and 300,000 the third,
  which fits [a disk that slows after some 20 GB](long-runs.md#it-is-the-disk). That is a guess: these runs did not watch the disk. If it is right, the figures at 350,000 are those of a rested disk. The order should have been rotated.
- **Some figures of `benchmarks/moving_in.py` were lost.** Only its last seven lines were kept, and at the larger size the import's progress pushed out those of the batches and the digest.

## Against PostgreSQL, on 075fa8f

PostgreSQL 15.18 and TallyDB 075fa8f, 100,000 accounts, 10 s at each rate, three runs of the
command. The machine's 32 cores and its disk were shared with other work, at a load average of 41
to 64. That hurts both, and most of all a row lock that is held across a sync. Expect better of both
on an idle machine.

| Offered/s | | Answered/s | Commit p50, ms | Commit p99, ms | Read p99, ms | CPU per transfer, µs |
|---|---|---|---|---|---|---|
| 500 | PostgreSQL | 501, 504, 495 | 2.5, 5.0, 4.4 | 19.1, 64, 32 | 2.6, 1.9, 3.2 | 2415, 2380, 2509 |
|  | PostgreSQL, spread | 503, 515, 507 | 2.4, 1.8, 2.0 | 9.9, 6.0, 13.4 | 2.3, 0.7, 2.1 | 2251, 2811, 2469 |
|  | **TallyDB** | 500, 499, 500 | 9.5, 14.4, 9.6 | 30, 50, 40 | 14.0, 26, 16.6 | 5224, 3698, 5040 |
| 2,000 | PostgreSQL | 2000, 1130, 1246 | 2.3, 2011, 1038 | 164, 4235, 3578 | 2.6, 3.5, 4.0 | 1827, 1709, 2030 |
|  | PostgreSQL, spread | 2000, 2007, 1978 | 2.5, 2.0, 2.4 | 18.8, 27, 26 | 3.8, 1.2, 3.8 | 1673, 1876, 1628 |
|  | **TallyDB** | 1998, 1996, 1994 | 9.7, 16.1, 14.7 | 28, 38, 38 | 21, 39, 37 | 2064, 1364, 1424 |
| 10,000 | PostgreSQL | 2056, 1187, 959 | 4451, 4529, 4997 | 7757, 8572, 8836 | 4.7, 24, 11.5 | 2644, 2718, 3065 |
|  | PostgreSQL, spread | 5990, 5816, 5190 | 1908, 1886, 2129 | 3920, 3990, 4562 | 8.7, 8.5, 13.1 | 1216, 1265, 1260 |
|  | **TallyDB** | 9989, 9982, 9985 | 10.1, 18.3, 17.9 | 19.5, 42, 57 | 23, 54, 62 | 547, 397, 389 |

CPU is that of all five servers, with the reads and audits in it. Where PostgreSQL fell behind, its
latency is the backlog's, and its CPU figure is too high, since it went on serving every read.

- **At a low rate PostgreSQL is better:** a median commit of 2 to 5 ms against 10 to 14, quicker
  reads, and less CPU. It has no commit wait and no zones to cross, and TallyDB has a fixed cost of
  leases, clocks and small batches.
- **PostgreSQL stopped at 1,000 to 2,000 transfers a second.** The merchant's row is locked until
  the standbys have synced, so 30% of the transfers go one at a time. We had guessed 3,000.
- **With the hot accounts spread over 64 rows each, it reached 5,000 to 6,000.** That is the usual
  remedy, and it gives up one running balance and a simple overdraft check on those accounts.
- **TallyDB answered all 10,000,** for about a third of the CPU per transfer of PostgreSQL's best.
  That is the highest rate that was offered here, and not its limit. Its p99 was over 50 ms in some
  runs.
