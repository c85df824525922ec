# Placement

**The problem.** Ranges must keep one replica in each zone, live on few distinct sets of nodes, and
spread their bytes and load to within 15%. Each split or hand-over stalls a range and empties its
cache, so a cluster under steady load must also stop changing. The keeper can die at any moment.

Every figure here is from the toy cluster in `crates/directory/tests/scenarios`, which runs the real
keeper against ranges that obey in 30 ms and report their load with counting noise plus 5%. Times
are the toy's, up to the last change before a quiet minute. The toy copies data in no time, so they
say how fast placement decides, not how fast a cluster moves.

    cargo test --release -p tally-directory -- --include-ignored --nocapture

## Cells

Considered on paper only:

- *Lay each zone's nodes along a line, and let each cut across the zones be a cell.* Even by
  construction, but one node more or less shifts every boundary in its zone.
- *Store a cell number with each node.* Stable, but it is state to keep true through repairs and
  operators' moves, and a range halfway between two cells looks as if it should go back.

Built: the cells are read off the replicas at every run, and a range belongs to the cell of its
replica in the largest zone. Balancing moves only that one, and the others follow. A half-finished
move then needs no memory. Random placement was not measured against this.

| Scenario | Time | Moves | Hand-overs | Replica sets | Bytes within | Load within |
|---|---|---|---|---|---|---|
| 5 nodes, from one range | 7 s | 0 | 16 | 1 | 0% | 6% |
| grown to 15 (after the 10 s of joining) | 20 s | 99 | 36 | 3 | 5% | 6% |
| shrunk to 10, from three different cells | 8 s | 280 | 30 | 2 | 0% | 6% |
| 15 nodes, 30% more load on one range | 10 s | 15 | 36 | 3 | 6% | 7% |
| 9 nodes in 3 zones | 30 s | 319 | 113 | 18 | 4% | 12% |
| 400 nodes, 20,001 ranges, all leases in one zone | 220 s | 4 | 15,883 | 80 | 0% | 6% |
| then one node dead (with the 30 s wait) | 74 s | 250 | 95 | 91 | 10% | 6% |
| then a zone dead (likewise) | 64 s | 20,001 | 3,074 | 320 | 0% | 2% |

One run over 20,000 ranges took 11 to 17 ms on a shared machine, and up to 42 ms while that was
overloaded. It runs once a second at that size, on the node's one thread. That is a stall that the
directory's node will show in its latency, and the first thing to fix at ten times the size.

## Coming to rest took three tries

1. **A margin in proportion to the range.** A lease moved if the gap between two nodes was 1.2 times
   its load. With 32 equal ranges on five nodes, the gap between six and seven is one range, and a
   fifth of that is 3% of a node: within the noise. Ten scenarios were still trading leases after
   15 minutes. The margin is now half the tolerance, in proportion to the *nodes*, and they stop.
2. **One threshold for splitting.** Uniform load leaves all ranges equally large, and on 12 nodes
   they ended 6% under the limit. Noise picked them off one by one for 732 s. A range that has
   rested from its last split now needs 1.3 times the limit; the limit itself was lowered by a
   sixth at the same time. That scenario now takes 29 s.
3. **One threshold for starting and stopping.** On 400 nodes the bulk of the hand-overs took a
   minute, and left nodes at the edge of the tolerance, so a trickle went on until 515 s. Hand-overs
   now continue below the tolerance among nodes that have just had one. The trickle ends at 220 s,
   which is better and not gone.

## Other things learned

- A node that has just died loses its leases before it has been silent for long, and so looks like
  the best place for more. One death caused 43 requests for hand-overs; now that one missed report
  disqualifies a node, 9.
- Keys written in order keep all their load in the last range, however often it splits. Such a
  range is known by its left neighbour, which was hot a moment ago and is cold now. Two minutes of
  it cause 3 splits.
- I expected load to come within 15% per core with one node four times the size of the rest. It
  stops at 18%, with bytes at 12%: when load follows the data, a cell cannot have more of one
  without more of the other. The test now asks for evenness within that node's cell.
- Zones of unequal size cannot be even in bytes, since each holds a whole copy: 40% with 7 nodes.

## On real processes

[docs/drills.md](../docs/drills.md) has the figures.

- **A hot account's own replicas did not move in any of four runs.** It is cut out within three
  seconds, and then other ranges' leases leave its node and, in some runs, their replicas leave its cell.
  Moving it instead would only tip the balance the other way, so this was left as it is.
- **A lab's late nodes claimed fewer cores than its first,** each a share of the machine as it was then
  divided, and placement balances load by the core. All of a lab's nodes now claim the same.
- A node receives two replicas at once, and with two nodes in a zone all of a dead one's go to the
  other. In one run 45 small ones took 31 s, and in a later one, on newer code, 40 took 10 s.
- One run of `hot-range` seemed never to split. The drill was watching the first hot account, which lay
  at the end of a cool range, while the next range split in good time. It now watches the middle one.
