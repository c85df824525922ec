# Bug 107: a damaged sole copy of an uncommitted entry can stall a range

Found by: a run of the simulator.

## How it showed

In the simulator, a leader logged an entry that reached nobody else, and all nodes lost power. The entry was then damaged. With that node's
vote needed, the range took no payment for two minutes.

## Cause

The replica gives its vote to no shorter log, and cannot send the end of its own. It cannot tell by itself that the entry was never committed.

## Fix

A replica that has failed to read an entry which it does not know to be committed *yields* its vote to a candidate that has all before that entry
(`crates/core/range/src/group.rs`). A yielded vote counts only where every voter is present, and never towards the majority. So the entry is dropped only
if a majority lacks it and nobody who can read it is away, as in protocol-aware recovery. The replica does not count as the extra voter that covers a rollback.

A read of the log also returns the entries before a damaged one, where it used to fail as a whole.

While a voter that may have the entry is away, the range waits. It must, since the entry may have been committed.

## Test

`a_range_outlives_damage_to_the_only_copy_of_an_uncommitted_entry` and `a_damaged_entry_is_not_given_up_while_a_voter_that_may_have_it_is_away`.

The expected failure that the first replaces started only two of its three nodes. That range stalls with no damage at all, since three restarted voters must all be present.
It now starts the third.

The simulator's log now forgets the damage to an entry that is overwritten.

## Cost

The damaged replica must first be elected, and fail to commit, which takes some seconds.

## Attempts to break it

In 60 simulated runs, a bare majority lost power amid four payments, and all but one of those nodes had the same entry damaged. The sound one came back up to 20 s after all the others.
A vote was yielded in ten runs, and no payment was lost in any.
