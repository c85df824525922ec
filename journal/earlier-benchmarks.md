# The benchmarks of 47733e2, 60496bf and 21e73ea

**Status.** A record. These figures stood in [the manual](../docs/measurements/benchmarks.md) until [the third table](the-third-table.md) replaced them. "The present code" below is that of their time.

## Against 0.1.0

Commits 1053b3a (0.1.0) and 47733e2 were built without SQL and timed alternately, three times each, on 32 AMD EPYC cores. Each used its own generator, and random seeds.
Each case had a new lab, 3 s of warm-up and 30 s of [the standard mix](../docs/measurements/benchmarks.md#how-it-was-measured), except that 5,000 a second ran for 10 s on a million accounts.
No check found a wrong answer. Commit 1053b3a did not run 300,000. [47733e2.txt](../benchmarks/results/47733e2.txt) has every run's output.

    export PATIENCE=110
    ACCOUNTS=1000000 DURATION=10 benchmarks/run.sh standard:5000
    for rate in 350000 200000 300000; do DURATION=30 benchmarks/run.sh standard:$rate; done

| Offered/s | Commit | Committed, thousands/s | p50, ms | p99, ms | Reads' p99, ms | CPU for a transfer, µs | Failed, transfers+reads |
|---|---|---|---|---|---|---|---|
| 5,000 | 1053b3a | 5, 5, 5 | 11.6, 11.6, 11.9 | 16.3, 16.7, 16.4 | 27, 28, 30 | 1248, 1412, 1451 | none |
| | 47733e2 | 5, 5, 5 | 11, 11.1, 11 | 13.8, 14.5, 13.6 | 22, 22, 22 | 485, 516, 449 | none |
| 200,000 | 1053b3a | 200, 200, 200 | 24.8, 27.7, 24.6 | 48.7, 60.9, 52.9 | 98, 142, 119 | 78, 76, 76 | none |
| | 47733e2 | 200, 200, 200 | 16.6, 15.9, 21.2 | 46.7, 69.5, 62.7 | 55, 77, 78 | 66, 65, 69 | none |
| 300,000 | 47733e2 | 300, 300, 300 | 18.9, 20.9, 45.4 | 477.7, 177.9, 641.5 | 473, 176, 402 | 55, 57, 56 | none; none; 0+170,226 |
| 350,000 | 1053b3a | 300, 312, 292 | 70.8, 87.8, 124.2 | 1024.5, 1059.8, 1082.4 | 1079, 1029, 1247 | 61, 57, 59 | 1,418,247+14,394,959; 1,087,467+17,337,663; 1,670,080+21,303,353 |
| | 47733e2 | 349, 350, 349 | 27.2, 23, 28.9 | 99.6, 97.9, 114.5 | 157, 116, 155 | 51, 53, 54 | none |

The cores waited for their host for 7, 22 and 15 s in the runs of 1053b3a, and for 24, 18 and 189 s in those of 47733e2, which were 1.7 times as long.

- **Better:** at 350,000 a second nothing fails, where 1053b3a refused 10 to 16% of transfers and failed 29 to 43% of reads. At 200,000 a transfer takes 13% less CPU, by the medians.
  At 5,000 the nodes take 2.2 to 2.6 cores, against 6.2 to 7.2.
- **No better:** the p99 at 200,000. Its median is 63 ms against 53, and the ranges overlap.
- **Worse:** at 200,000 a replica writes 584 to 606 bytes for a transfer, against 503 to 527, and the largest node holds 2,227 to 2,353 MiB, against 1,942 to 2,002.
  At 5,000 both are nearly half as much again as 1053b3a's, and the median read takes 5.0 to 5.1 ms, against 4.6.
- **Unexplained:** 300,000 had a worse p99 than 350,000 in all three runs. It always ran after the other rates, and the disk has been seen to slow after heavy writing, but no other order was tried.

### Cases last run on 60496bf

These were not run on 47733e2. Each is three runs of 8 s, of which the second and third had a busy host. The last four rows have a million accounts.
[The journal](benchmark-history.md#60496bf-against-1053b3a) has their commands, and the runs of 0.1.0 beside them.

| Offered/s | Commit | Committed, thousands/s | p50, ms | p99, ms | Reads' p99, ms | CPU for a transfer, µs | Failed, transfers+reads |
|---|---|---|---|---|---|---|---|
| 100,000 | 60496bf | 100, 100, 100 | 13.1, 17.9, 43.4 | 24.6, 40.3, 147.3 | 37, 60, 196 | 130, 133, 106 | none |
| 400,000 | 60496bf | 398, 396, 397 | 29, 46.8, 127.3 | 64, 196.5, 519.4 | 93, 224, 478 | 47, 45, 44 | none; 0+167,921; 0+1,773,859 |
| 350,000, with no reads | 60496bf | 344, 346, 349 | 17.3, 18.6, 16.8 | 161.5, 207, 71.1 | | 46, 47, 47 | none |
| The hostile mix, 37,500 | 60496bf | 31, 32, 31 | 14.9, 16.3, 16.3 | 116.2, 119.5, 142 | 108, 96, 104 | 437, 445, 417 | none |
| 200,000 at ε = 250 ms | 60496bf | 188, 188, 188 | 504.8, 508.2, 505.3 | 725.5, 567.8, 561.7 | 662, 550, 541 | 83, 76, 81 | none |
| One payer, 150,000 | 60496bf | 150, 150, 150 | 17.8, 18, 21.3 | 42.1, 43.1, 51.3 | | 48, 48, 48 | none |
| The streaming call, 210,000 | 60496bf | 210, 209, 209 | 21.2, 29.1, 24.6 | 39.8, 113.9, 47.4 | 64, 150, 73 | 96, 88, 93 | none |

The hostile mix is always well over the target of 50 ms. At ε = 250 ms, the lower rate comes from the half second of waiting for the last transfer.

## Older figures

Unless a section says otherwise, the figures from here on are of commit 21e73ea, on a quiet host with AMD EPYC
cores, built without profile-guided optimisation. [The journal](benchmark-history.md)
has the runs of earlier commits and [the targets, met and missed](benchmark-history.md#targets-at-21e73ea).
[scale.md](../docs/measurements/scale.md) has runs on separate machines.

## Latency against throughput

The workload is [the standard mix](../docs/measurements/benchmarks.md#how-it-was-measured). The two commits were timed alternately,
three times each, for 12 s at each rate.

| Offered/s | Commit | CPU for a transfer with its reads, µs | p50, ms | p99, ms | Reads' p99, ms | Refused, worst |
|---|---|---|---|---|---|---|
| 5,000 | 71188b4 | 1,157, 1,212, 1,179 | 9.6, 9.6, 9.6 | 11, 12, 12 | 15, 16, 16 | none |
| | 21e73ea | 692, 614, 618 | 11.4, 11.1, 11.1 | 15, 15, 14 | 19, 18, 18 | none |
| 100,000 | 71188b4 | 169, 171, 168 | 14.1, 12.7, 11.9 | 53, 44, 28 | 49, 41, 32 | none |
| | 21e73ea | 122, 118, 111 | 12.1, 12.2, 12.0 | 17, 18, 27 | 27, 28, 28 | none |
| 200,000 | 71188b4 | 104, 110, 107 | 43, 46, 26 | 87, 121, 82 | 106, 130, 153 | 8.5% |
| | 21e73ea | 72, 69, 68 | 19.6, 19.4, 19.3 | 28, 27, 26 | 43, 42, 41 | none |
| The hostile mix, 37,500 | 71188b4 | 466, 475, 462 | 14.5, 15.0, 18.1 | 148, 266, 262 | 137, 284, 295 | 468 transfers, 2,962 reads |
| | 21e73ea | 464, 437, 459 | 14.8, 12.8, 13.0 | 116, 95, 99 | 94, 63, 75 | none |

At 5,000 a second, straight after the 200,000, the five nodes take 3.1 to 3.5 cores, against 5.8 to
6.1. Batching in time slots pays for that with 1.5 to 1.8 ms of p50, and 3 to 4 ms of p99.

The hostile mix is not quite the same in the two commits: in 21e73ea it also has 1% of composed
payments, and its generator has more threads. Its CPU is hardly less than it was, and more than
b799102's 332 to 347 µs on another host.

These are single runs of 12 s, one after another in the lab of [the hot accounts](#one-hot-account).
Nothing was refused.

| Offered/s | CPU for a transfer, µs | p50, p99, ms | Reads' p99, ms |
|---|---|---|---|
| 200,000, with no reads or audits | 64 | 20, 26 | |
| 250,000 | 74 | 24, 42 | 220 |
| 300,000 | 58 | 30, 53 | 186 |

## What the fixes of bugs cost

A strong read waits for [proof that its leader still leads](bugs/bug-29-suspended-leader.md), which costs a round trip.
[The log's mirror](bugs/bug-102-damaged-framing-costs-a-store.md) writes each entry twice, in [one round of writes](own-log.md).
The figures of 47733e2 and 60496bf [above](#against-010) include both, and those of 21e73ea neither.
[The journal](benchmark-history.md#what-the-fixes-of-bugs-cost-at-eb0a907) has the runs from before and after those fixes.

[The logged ceiling](bugs/bug-27-forgotten-reads.md) delays the first read of an idle range, which this load hardly has.
Slower disks have not been measured since the fixes. Nor has the throughput of a node with less than 2,048 MiB,
whose [limits on work under way](bugs/bug-88-flood-memory.md) are lower.

## Ten minutes

This run is of 21e73ea, which wrote each entry of its log only once. It does not show what the present code sustains.

| Offered/s | p50, p99 | Failed | CPU for a transfer | Longest audit | Memory of a node | Each minute's worst second, p99 in ms |
|---|---|---|---|---|---|---|
| 200,000 | 19.7, 32 ms | none | 78 µs | 2.0 s | 2.5 GiB | 65, 45, 41, 47, 106, 43, 47, 60, 51, 41 |

    HISTORY=/dev/shm/history DURATION=600 WARMUP=10 PATIENCE=870 benchmarks/run.sh standard:200000

Five of the 600 seconds had a p99 over 50 ms. Reads had a p99 of 46 ms, and of 293 ms in their worst
second. Minute by minute, the servers took 923, 893, 893, 932, 977, 944, 950, 927, 957 and 946 s of CPU,
and ended with 122 million transfers stored. The last three minutes cost 4.5% more than the first three.

## Storage

Bytes are for one transfer on one replica, and CPU is for all five. Each row is one run: the long one
at 200,000 a second, and the others at 150,000. "Kept" is how the engine's folder grew, so it includes
any merge that was under way.

| Ids | Commit | Run | Kept | Written, with the log | Storage CPU |
|---|---|---|---|---|---|
| 16 hexadecimal digits | 21e73ea | 600 s | 67 | 316 | 21.4 µs |
| The same | d87c82d | 75 s | 71 | 416 | 20.9 µs |
| Random UUIDs | d87c82d | 75 s | 92 | 481 | 23.2 µs |
| UUIDs in order of time | d87c82d | 75 s | 84 | 445 | 25.1 µs |

## Reading the past

One run of `history:100000`, which adds statements, reads and audits of the past, and retries of old
ids. Its past was at most 33 s long. Commits had a p99 of 18 ms beside them.

| p99, ms | A busy account | A quiet one |
|---|---|---|
| A balance at a past moment | 7.8 | 8.8 |
| A page of 20 entries from a past moment | 8.1 | 8.9 |
| The newest page, which is a strong read | 36 | 16 |

The slowest audit of a past moment took 0.27 s, and the slowest of the present 0.52 s.

## One hot account

One run of 12 s each, at 150,000 transfers a second with no reads. Credited, the account had a p99
of 22 ms. For an account that is debited, see "One payer" [above](#cases-last-run-on-60496bf).

## What the archive and a feed cost

Two pairs of runs, alternately, of 30 s at 100,000 a second, each in a new lab. One of each pair had
`lab up --archive DIR --archive-after 10s` and `bench --feed grpc`. Nothing was refused.

| | CPU for a transfer with its reads, µs | p99, ms | Written, bytes |
|---|---|---|---|
| Neither | 111, 118 | 17, 17 | 500, 493 |
| An archive, and one consumer of the whole feed | 152, 159 | 19, 20 | 703, 675 |

So together they cost **35 to 36% more CPU**. Of those 40 µs, uploads took 11 to 12 and compaction
13 to 14. The two were not measured apart, nor with a longer age, and the runs include whatever of the
set-up's history was still to be archived. A change reached the consumer in 213 to 214 ms at the
median, and 261 to 262 ms at p99. Afterwards it read the run again at 580,000 and 533,000 changes a second.

## Other ways in, and a wide ε

One run of 12 s each. Nothing was refused.

| | Measured |
|---|---|
| The standard mix through the streaming call, at 150,000/s | p50 17 ms, p99 29 ms; 139 µs of CPU for a transfer with its reads |
| Server CPU for one read over HTTP, at 150,000/s | 96 µs |
| The same for one account in a request for 100, at 1.5 million accounts a second | 9.7 µs |
| Throughput at ε = 250 ms, offered 200,000 | 191,894/s against 199,658 at 4 ms; p50 505 ms, p99 511 ms |

At ε = 250 ms every transfer committed, and the difference is the half second of waiting for the last
one. A read over HTTP costs less at a higher rate: [journal/the-way-in.md](the-way-in.md)
has figures at saturation.

## Other loads, and faults, on older commits

These have not been measured since the engine, leases and admission control changed. Each is from one
run of 8 to 15 s, of commit 5293004.

| | Measured |
|---|---|
| A commit on a quiet cluster, p50 | 8.7 ms |
| Read p99 of an idle account | 3.1 ms, with uniform traffic at 50,000/s |
| Server CPU per strong read | 6.6 µs at 700,000/s |
| Goodput at three times capacity | 196,237/s of 600,000 offered, against 198,090 of 200,000 |
| Back at 100,000/s, after 5 s at 400,000 | Two seconds had a p99 of 893 and 721 ms, and no later one over 23 ms |
| An audit of 5 million accounts | At most 2.8 s around that overload, and 2.2 s around that kill |

This was last measured on commit 86110cd, on a busier machine:

| | Measured |
|---|---|
| Zones 30 ms apart | 74,500/s of 75,000; p50 68 ms, p99 84 ms |

The comparison with PostgreSQL has [a page of its own](../docs/measurements/postgres.md).

## What TLS and monitoring cost

Three runs of each, in rotation, at 100,000 transfers a second, on commit 5046145 and the busier
machine.

| | Server CPU per transfer, with its reads | p99 |
|---|---|---|
| Plain | 174, 175, 167 µs | 34, 23, 31 ms |
| Every node scraped each second, and a console's polling (`WATCHED=1`) | 169, 163, 177 µs | 19, 27, 31 ms |
| TLS and tokens (`SECURE=1`) | 182, 179, 183 µs | 26, 57, 45 ms |

Monitoring costs nothing that shows beside the spread, which is 5 to 8%. TLS costs about 5%.

## What limits it

In 21e73ea's ten minutes at 200,000 a second, the servers took 15.6 of the 32 cores and the generator 4.8.

- **Each node's state-machine thread** takes 17 µs a transfer, and is about 70% busy. It mostly waits
  for memory; see [journal/memory-layout.md](memory-layout.md). The threads that
  [share its tenures' work](tenure-threads.md) take 9 more.
- **The threads that serve clients** take 16 µs, those that carry frames 7, and the log 6.
- **Storage** takes 21 µs, mostly for packing batches, flushing them and sealing epochs.

## Reading the output of run.sh

[results/](../benchmarks/results) has what each run printed, by commit, under the command that
gave it. In those lines `commit` is minimum/p50/p99 and `read` is p50/p99, in ms; `failed` is
transfers+reads; `audit` is the longest, in ms; `us` is all servers' CPU per transfer, or per read
if there are no transfers; `cores` is servers+generator; `written` is the bytes that each replica sent
to its disk for a transfer, and `kept` those by which its engine grew; `mib` is the largest node's resident
memory; `written` and `kept` are bytes for a transfer on each replica, and mean little in a short run; `prep` is the seconds spent on set-up+checking. `tps` divides by the time until the last
answer, which understates a short run with a long commit wait. `p99/s` is each second's p99, `cpu%`
is each kind of thread on each node, the `us` line is each kind's CPU per transfer, and `hot` is where the nodes' state machines spent three
seconds.
