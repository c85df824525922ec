# Bug 109: restarted nodes did not find each other while every seed was down

Found by: an attempt to break the fix of bug 52.

## How it showed

All ranges had moved off the five seeds. After a restart of every node, the five that held the ranges served nothing
until one seed was started too. No data was lost.

## Cause

A node kept the other nodes' addresses only in memory. When it started it knew those of its seeds, and asked a seed for the rest.

## Fix

A node keeps the addresses in the file `addresses` of its data dir. After a start it tries a recorded address last, since that may be stale,
and asks a recorded peer about a node that joined while it was down. The directory's list replaces the record. A node that has another address
of its own than it recorded ignores the file, so a clone of a cluster's disks does not call on the original.

## Test

`a_node_that_restarts_with_no_seed_finds_its_peers_unless_it_is_a_clone`, and `tests/faults/seeds_down.py` on real nodes.

## Cost

One more thread, which writes a small file when the members change. An empty node still needs a seed, or a peer that knows its address.

## Attempts to break it

Three real nodes restarted with random bytes in one's `addresses`, and a directory in place of another's. They served, and no balance was wrong.
