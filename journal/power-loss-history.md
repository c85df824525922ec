# Power loss, commit by commit

**Decision.** [The power loss page](../docs/measurements/power-loss.md) keeps the first full set of runs and the newest runs. All of them are kept here.

**Status.** A record. That page describes the machines and the faults.

**Prior art.** Crash-consistency testing on a volume that drops unsynced writes, as Jepsen does with LazyFS.

## Results

Commit `b1f7910`, except where another is named. The summaries, with each second's figures, are in [results/power-loss](../benchmarks/results/power-loss).

| Run | Cuts on a minority | On all five | Commits checked | Balances checked | Verdict | Replicas |
|---|---|---|---|---|---|---|
| Standard mix, 20,000 a second | 3 | 4 | 2,848,203 | 12,452,542 | kept | alike in all 95 ranges |
| The same faults again, on `55d186c` | 3 | 4 | 2,714,019 | 12,142,480 | kept | alike in all 65 ranges |
| And again, on `dfa6401` | 3 | 4 | 2,762,295 | 12,174,957 | kept | not recorded |
| Much the same, with no pause and one partition, on `ffb6799` | 2 | 4 | 2,788,511 | 12,599,040 | kept | not recorded |
| Hostile mix, 5,000 a second, slow disks | 2 | 6 | 577,415 | 2,765,230 | kept | alike in all 172 ranges |
| Hostile mix, 8,000 a second, the faults of `ffb6799`, no delay between zones, on `86110cd` | 2 | 4 | 900,053 | 5,990,041 | kept | not recorded |
| Standard mix, no delay between zones, and a disk emptied 4 s before one of the cuts on all five, on `3b8425e` | 2 | 4 | 2,728,357 | 12,076,528 | kept | not recorded |
| Standard mix, and a disk emptied 5 s before one of the cuts on all five, on `70edbcc` | 3 | 5 | 3,462,741 | 15,180,054 | kept | alike in all 40 ranges |
| Standard mix, 20,000 a second, and a disk emptied 5 s before one of the cuts on all five, on `5ed27a7` | 4 | 5 | 3,794,250 | 17,245,713 | kept | alike in all 36 ranges |
| Hostile mix, 5,000 a second, slow disks, on `5ed27a7` | 2 | 3 | 448,503 | 3,168,013 | kept | alike in all 57 ranges |
| **Control:** standard mix, no syncs | 0 | 1 | 513,180 | 2,298,863 | **broken** | |

## What it cost

| Fault | First standard run, on `b1f7910` | Second, on `55d186c` |
|---|---|---|
| Power lost on one or two nodes | The slowest commits waited 1.3 to 1.8 s | 1.2 to 1.7 s |
| Those nodes came back | Up to 1.5 s | Up to 1.3 s, and once **3.1 s** |
| Power lost on all | Commits resumed about 4 s after the processes started | The same |
| A partition began | 1.6 to 1.9 s | 1.2 to 1.3 s |
| It healed | **2.9 s** | 0.4 s |
| One node paused for 5 s | **Commits ran at about half speed until it ended, and the slowest waited out their 5 s** | **The same** |

The pause cost so much because two nodes had not yet caught up after the partition, which was
[a bug](bugs/early.md). On `dfa6401`, which fixes it, the slowest commit through the pause took 1.5 s.
A node's return should cost nothing, but still took up to 1.5 s there, and caused some refusals.
With slow disks, the hostile mix took 10 s or more to work off the backlog of a whole restart.

## The runs of 5ed27a7, and on one machine

The summaries, with each second's figures, are in
[results/power-loss](../benchmarks/results/power-loss). The newest runs are of commit 5ed27a7. They
took 190 and 110 s, on 8-core machines with no delay added between them. After each restart of all
five, commits resumed within about 3 s. One cut on all five came while they were recovering, one
while two were cut off, and one while two were already down.

| Run | Cuts on a minority | On all five | Commits checked | Balances checked | Verdict | Replicas |
|---|---|---|---|---|---|---|
| Standard mix, 20,000 a second, and a disk emptied 5 s before one of the cuts on all five | 4 | 5 | 3,794,250 | 17,245,713 | kept | alike in all 36 ranges |
| Hostile mix, 5,000 a second, slow disks | 2 | 3 | 448,503 | 3,168,013 | kept | alike in all 57 ranges |

| Flags, on commit ed3e34b | Cuts | Transfers | Verdict |
|---|---|---|---|
| None | 33 | 184,420 | kept |
| `--snapshots`: nodes are emptied, and lose power as they catch up | 12 | 53,880 | kept |
| `--archive`: the archive loses power too | 16 | 69,140 | kept |
| **Control,** `--control`: syncs do nothing for about a second | 1 | | **broken:** 200 of 200 balances were wrong |
