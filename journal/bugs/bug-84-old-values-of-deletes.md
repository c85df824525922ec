# A small commit of deletes kept every old value in memory

Found by: the audit of 4ba760e.

## How it showed

Three commits of 37 kB, each deleting 4,096 values of 64 KiB, took a node from 340 to 1,110 MiB, with `--memory-mib 128`.

## Cause

A transaction's limits count its keys and its new values. But each key's row was loaded with its old value, and stayed until its intent was gone.

## Fix

A user's key can only be checked, put or deleted, and none of those needs the old value. So a loaded value of over 1 KiB is dropped as soon as the
reads that waited for it are answered. Until the key is next written, the engine answers its reads.

Counting the loaded bytes in admission was considered. It would have refused a legal commit for good.

## Test

`an_intent_on_a_users_key_does_not_keep_the_old_value_in_memory` and `no_read_is_answered_from_a_head_that_has_lost_its_value`. The first reproduction
is `tests/faults/large_deletes.py`, where the commits now take 128 MiB on a debug build, and not 770.

## Cost

A large value that is read often, and not written, costs a query of the engine for each read. The old values are still read from the disk, and
pass through memory. It was not measured.

## Attempts to break it

The simulator had no value above 1 KiB, and now has `--large-values`. With it, 700 new seeds passed, 400 of them with `--stores` too. Of the first 300,
293 dropped a value, 274 moved a lease, 274 split a range and 213 collected versions. `seeds_pass_with_values_that_a_leaseholder_does_not_keep` fails
at once if a read is answered from a head that has lost its value.
