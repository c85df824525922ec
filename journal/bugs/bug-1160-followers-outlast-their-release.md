# Bug 1160: a follower whose release was refused never ended

Found by: a reviewer of the code (a model), by reading.

## How it showed

Once an upgrade is finalized, an old command's calls are `invalid`. The manual says that `backup --follow` then ends. Both it and `restore --follow` would have warned and tried again for ever, so no supervisor would have started the new release.

## Cause

Four lists each named some errors, and defaulted the rest. One took every `Invalid` for versions that had been collected, and another for a rival's step.

## Fix

`Error::cause` places every error of a backup or a restore in one match with no wildcard. Of all that is `Invalid`, only a refused moment and a refused step of a restore are waited out.

## Cost

None.

## Test

`only_what_a_range_says_of_a_step_or_a_moment_is_waited_out_of_all_that_is_invalid` in `crates/io/backup/src/error.rs`.
