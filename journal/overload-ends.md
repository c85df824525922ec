# What outlasts an overload

**Decision.** The database is unchanged. Most of what was seen was the generator's own backlog, and a surge now ends on time. Four remedies were built, and none showed a clear gain.

**Status.** With under a core for each node, an overload can still outlast its cause by five seconds. [The client's throttle](patches/client-throttle.patch) is the likeliest cure, and has its tests.

## The problem

After a surge at twice the top rate, the commit p99 took about 4 s to come back within 50 ms. On a few shared cores, requests had failed for 7 to 18 s more.

## Near the top rate

Five nodes and the generator had 32 quiet cores, and a build without LTO. The standard mix ran at 1,250,000 transfers a second for 8 s, and then at 250,000. Each row is one run, and every answer was checked.

| | Thousands committed in each second of the surge | Commit p99 in each second afterwards, ms |
|---|---|---|
| As it was | 681 to 795 | 2,687; 3,015; 3,277; 3,604; 20 |
| The generator sends nothing of the surge after its end | 629 to 732 | 2,540; 22; 20; 19 |

The p99 grew by 300 ms in each second of the surge, because the senders were full and fell behind their schedule. They then went on sending the surge for four seconds.
**So this is a correction of the measurement, and no gain.** The first second afterwards still has the surge's own last answers. The nodes saw less than was scheduled, and how much less was not recorded.

## On few cores

The five nodes shared four or two quiet cores, with their data in memory, and the generator had six others. They got 240,000 a second for 10 s, and then 2,500 for each core. The generator's surge ended on time.
Each cell has two runs of [these switches](patches/few-cores.patch), with the seconds after the surge in which any request failed.

| | Four cores | Two cores | Thousands of calls sent again, on two |
|---|---|---|---|
| As it is | 1, 1 | 1, 1 | 1, 1 |
| A queue that has lately stood stands again after 200 ms, and not a second | 1, 1 | **4**, 1 | 426, 1 |
| A router with many requests looks for the overdue ones less often | 1, 1 | **5**, 1 | 899, 1 |
| The throttle: while a node's queue refuses calls, a client sends it 1.25 for each answer | 1, 1 | 1, 1 | 2, 227 |
| The throttle and the shorter queue | 1, 1 | 1, 1 | 2, 37 |
| The throttle, and markers: pings that time the queue in the sockets | 1, 1 | 1, 1 | 2, 19 |

On four cores, ten of the twelve runs were back within 50 ms after 1 s, and two after 3 s, one of them with no switch. Commits in the surge were 74,000 to 174,000 a second, with no clear order between the rows.

Both long runs were collapses: commits took over 2 s, so routers sent hundreds of thousands of calls again, and repeated calls go first. On a busy machine, with one shared core, most runs collapsed, with the throttle or without.
There the generator was starved too, and a third of its time went in one loop, probably the router's search for overdue requests. The bad runs also had many splits and lease transfers for load, which may be a cause or an effect.

No run with the throttle collapsed on quiet cores, against two of the twelve without it. That could be chance, and the throttle refuses requests that a node might have served. So it stayed out.

## Wrong guesses

- That calls queued in the sockets and in HTTP/2's window, which have room for seconds of them. Markers changed nothing at the top rate. Nodes read their calls promptly, and refuse them.
- That a busy machine could show any of this. Its runs of one build differed more than the builds did.

## Not tried

The time to recover from an outage on few cores, and holding placement still during an overload.

## Test

`tests/faults/overload_ends.py` overloads a lab by a surge on slow disks. It does not stage the collapse.
