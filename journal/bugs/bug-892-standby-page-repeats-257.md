# Bug 892: the standby's page had applications send too little again

Found by: a tester of backups (a model), on real processes.

## How it showed

A payment was sent before the last layer, and stamped and acknowledged after it. The page said to send again all that was *sent* after the moment, so it was lost.

## Cause

The rule was written in several places, and this copy repeated bug 257. Neither a promotion nor a restore printed it.

## Fix

One text, in `crates/tallydb/src/send_again.rs`, is printed by `restore`, by a promotion, by their refusals and by `recover verify`. A promotion with no final backup first refuses, so the operator reads it before anything is irrevocable.

## Cost

One more command in a disaster.

## Test

`tests/faults/backups/sent_before_the_promoted_moment.py`, and every promotion in `crates/tallydb/tests/ports/backup/standby.rs`.
