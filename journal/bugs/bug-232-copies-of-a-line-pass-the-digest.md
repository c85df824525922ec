# Bug 232: 65,536 copies of a forged line passed the digest

Found by: reading. No release had it.

## How it showed

`tallydb digest --expect` passed a feed to which 65,536 copies of any one line had been added. An auditor is promised that nothing can be added, even by the cluster.

## Cause

LtHash adds in lanes of 16 bits. It resists collisions between sets, and not between multisets in which an element may come that often.

## Fix

The command counts its lines in a sketch of 2<sup>24</sup> counters of 16 bits, and answers no if one overflows (`tallydb/src/digest.rs`). The document tells those who hash for themselves to check for repeats.

A set of all lines would find every repeat, but its memory would grow with the history. Hashing the count of lines too would protect every implementation, and would change the published construction.

## Test

`a_line_that_is_added_until_its_hash_wraps_does_not_pass_the_digest`, in `crates/tallydb/tests/ports/moving_in.rs`, which failed without the fix.

## Cost

Up to 32 MiB in the command.
