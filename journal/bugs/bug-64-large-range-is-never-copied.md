# Bug 64: with the example configuration, a large range could never be copied

Found by: the audit of 4ba760e.

## How it showed

On a volume of 125 MB/s, a node still lacked a range of 431 MiB after 90 s, and its leader had sent it 3,199 MiB.

## Cause

A snapshot was dropped if one step took 3 s, and began again from nothing. Staging one chunk can write 384 MiB with the example's
memory, or write a chunk of dormant accounts once for each epoch. So every try failed at the same chunk. The sender's reads, which
share a queue with backups, had the same limit.

## Fix

The side whose turn it is says each second that it is busy, and the other waits for as long as it does. It stops saying so after two
minutes on one chunk, so that a hung disk does not keep one of the other node's four snapshots for good.

## Test

`a_snapshot_waits_for_a_receiver_that_is_slow_to_stage_each_chunk` and `a_snapshot_waits_for_a_sender_that_is_slow_to_read_each_chunk`.

## Cost

A new message. A node whose engine hangs in the middle of a snapshot holds that snapshot up for two minutes, not three seconds.

## Attempts to break it

The code was read, and the first reproduction was run again on a busy machine: the range was copied once, in 10 s. No new attack was run.
