# Bug 970: after a silence of two seconds, many clients keep each other in a storm

Found by: a tester of the cluster's limits (a model), from a trial of 400 nodes.

## How it showed

A hundred clients shared a link with room for five times their load, which was held once for 2 s. Ten to twenty seconds later, 77 to 100% of requests failed. Each had caused 1.4 probes and 0.8 resends. No answer was wrong.

## Cause

Every timer of the router was fixed, and took lateness for a fault of one node. It answered with pings, probes and resends, which added to the lateness. Each client of a pool did so by itself, and an answer that came over 2 s late ended no search.

The libraries had the same fault at 3 s: they ended their stream and sent all of it again, whether or not any other node was quicker.

## Fix

A silence counts only once another node has answered a later call. A pool's clients share that view and one budget, and a late answer ends its search. Nodes and gateways use the same router.
A library sends a silent node's requests again only once another stream has opened. [storms.md](../storms.md) has the design, the numbers and the costs.

## Test

`crates/testing/sim/tests/storms.rs`, `lateness.rs` and `pool.rs` in `crates/core/routing/tests/scenarios`, and `clients/tests/held_link.py`. On real nodes, `tests/faults/storms/storm.py`, also with `--share-nothing`.
