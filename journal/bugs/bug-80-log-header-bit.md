# Bug 80: a bad bit in a log file's header aborted every start

Found by: the audit of 4ba760e.

## How it showed

`memory allocation of 72057594037927867 bytes failed`, at each start.

## Cause

raft-engine's file header has no checksum, and recovery allocates as much as the header's field for alignment says.

## Fix

Our files are never aligned, so that field is always read as zero (`crates/io/storage-disk/src/log/file.rs`). Damage to it is
harmless, and costs neither the store nor a start.

## Test

`a_bad_bit_in_the_alignment_that_a_header_gives_is_harmless`.

## Cost

None.

## Attempts to break it

A bit was flipped in each byte of the version and the alignment, and of a batch's header. Each is now repaired or harmless
(`damage_to_the_header_of_a_file_or_of_a_batch_is_repaired`).
