# Short turns that wait for no tenure

**Decision.** Not adopted. Near the top rate they take 9 ms off the median commit, but the p99 sets the rate, and that did not fall. [Long turns](long-turns.md) stay.

**Status.** [One patch](patches/short-turns.patch) has the change, and [another](patches/turns-and-markers.patch) the settings that were timed.

## The problem

At 700,000 transfers a second no thread of 4bfc0079 was over 62% busy, and yet the stage `replication` took 38 ms. A long turn lasts 1.9 to 2.4 ms of its 3, and its frames leave at its end.
With 1 ms between zones they then miss the next slot, so a hop takes 6 ms. A quarter of the node's thread went on batches that it took back from the tenures' threads, and it also waited for those.

## What was measured

Five nodes and the generator had a quiet machine of 32 cores, with the standard mix and a build without LTO. **Each figure is one run of 8 s,** and every answer was checked.
In all rows but "As it is", the node neither waits for a batch nor runs one that it has lent, and it proposes before it lends. The threads share one queue, except where said.

| Offered/s | Turns; proposals, ms | Commit p50, p99 | CPU, µs | A turn lasts, ms |
|---|---|---|---|---|
| 650,000 | As it is: 3; 6 | 34, 47 | 25.0 | 1.9 |
| | 3; 6, and frames leave before the clients' calls are taken | 32, 46 | 24.7 | 1.1 |
| | 3.5; 3.5 | 36, 54 | 25.7 | 1.4 |
| | 1.5; 3 | 31, 61 | 29.7 | 0.9 |
| | The same, with a queue for each thread | 29, 61 | 28.1 | 0.9 |
| | **1; 3** | 24, 40 | 27.1 | 0.7 |
| 700,000 | As it is | 39, 60 | 26.3 | 2.0 |
| | 1; 3 | 30, 55 | 27.2 | 0.8 |
| | 1; 4 | 30, 54 | 27.8 | 0.8 |
| | 0.75; 3 | 35, 75 | 29.3 | 0.8 |
| 750,000 | As it is | 45, 69 | 25.9 | 2.1 |
| | 1; 3 | 36, 77 | 27.0 | 0.9 |

The patch's own rule is to wait only for fewer than 400 inputs, and to leave the timetable alone. In a third lab, at 650,000 a second, it gave 25 and 45 ms at 28.9 µs, between two runs as it is that gave 34 and 47 ms at 26.3, and 35 and 48 at 26.5.
At 200,000 it gave 14 and 18 ms, against 13 and 17.

Another lab had up to six cores of steal, and its seven runs at 650,000 had a p99 of 60 to 1,461 ms, whatever the settings.

Short turns cost 1 to 3 µs for a transfer, on a machine that has 23 of its 32 cores busy at 700,000 a second. That probably takes from the tail what it gives the median. At 800,000 the committed rate fell to 580,000.
So the next gain must come from less CPU, and not from the timetable. The shared queue showed no gain by itself.

At 600,000 a second the only seconds over 50 ms, after the first, were those in which a lease moved or a range split.

## Wrong guesses

- That sending frames early in a long turn would save a slot on every hop. It saved 2 ms in all.
- That a shorter median would bring the p99 down with it.

## Not tried

No hand-over between threads was removed. Under a light load, wake-ups in the kernel are still the largest cost: 70% of the thread for frames is the kernel's, and 57% of the sessions'.
