# A new leaseholder warms itself

**Decision.** A tenure that keeps missing rows loads its span in pages, and each miss pays for 16 rows. **Status:** in use. **Prior art:** read-ahead; the ski rental problem.

## The problem

On forty machines, look-ups of cold rows took 38 to 44 µs a transfer. A lease that moves starts with no rows, and each then costs a query, two hand-overs between threads and a wait.

## Options

| Option | Verdict |
|---|---|
| The old leaseholder sends its rows | Not built. It does nothing after a crash, and the rows would have to be proved current |
| Followers keep heads, or load them before they take over | Not built. The first takes five times the memory. In the second a head is stale as soon as the old tenure writes it |
| Every new tenure loads its whole span | Not built. Most of thousands of ranges are idle, and a range splits many times as it fills |
| **Misses pay for pages** | A range that is barely used loads nothing, and no range loads more than 16 rows for a miss |

A page has 1,024 to 8,192 rows, a tenure asks for one in each 100 ms, and a node has at most 65,536 rows on their way. It stops at three quarters of its room for rows. Pages are read on the engine's threads for scans, which have a low priority.
The constants were reasoned, and not tuned.

## Measured

Five nodes with a million accounts were restarted, and then given the standard mix at 30,000 a second for 12 s. One build ran with preloading off and on, alternately, on a starved machine, and every answer was verified.

| µs for a transfer | Off | On |
|---|---|---|
| The threads for look-ups | 10.7, 9.2, 12.6 | 6.3, 5.8, 5.8 |
| The threads for scans, which also serve the generator's checks | 3.7, 5.4, 6.1 | 5.5, 6.1, 7.7 |

The node's thread varied too much to tell. One run with it off failed 33,018 transfers, and none of the others failed any.

**It loses at first where few rows are used.** With 20 million accounts and uniform transfers at 50,000 a second, the first 10 s took 7.2 µs in look-ups and 8.9 in scans, on a quiet machine. Most of those rows were not used within the run.

## Why a page is never stale

It is asked for inside the tenure, which opens only once the engine has the whole log. From then on only this tenure writes the rows, and a row that it has written stays in memory until the engine has it.
So the one danger is a row that is loaded, written and evicted while the page is on its way. The collector meets the same danger by stopping all eviction, but a scan can wait long behind an audit.
Here eviction goes on, and the page is dropped and asked for again.

A page that cannot be read is asked for again once further misses have paid for it. It does not end the tenure, as a failed look-up would.
