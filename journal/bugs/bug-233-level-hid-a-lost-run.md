# Bug 233: a level of ids hid that one of its runs was lost

Found by: reading. No release had it.

## How it showed

After a restart with one sealed run's root block damaged, the engine said that this run's ids had no records. A replica that served in that state would have paid a repeated transfer again.

## Cause

A run whose root cannot be read is opened as *lost*: it may have anything, from any time, and every read of it fails. Its [level](../id-levels.md) still listed it, so look-ups did not probe it.
A level finds a run by the run's newest timestamp, and a lost run's is the highest that there is. So the level had the id, and led to no run.

The tests that lose a whole table could not show it. They lose the epoch's checkpoint too, which is in no level and so fails every look-up.

## Fix

No level stands for a lost run (`storage/src/paged/levels.rs`). It is probed by itself, and the look-up fails. A merged level does not list it either, in case the root can be read at a later start.

## Test

`a_level_does_not_hide_that_one_of_its_runs_is_lost`, in `crates/core/storage/tests/random_ids.rs`, damages each block of an epoch in turn. It failed without the fix.
My first version of it lost the whole table, and passed.

## Cost

None is known.
