# Bug 143: each repeat of a key in a commit copied its value

Found by: a reading of the code.

## How it showed

By reading. A forged commit can write 64 KiB to a key, and then read that key in each of its other operations, at about 20 bytes each.
The server rebuilds a commit to check it, and copied the value for every one of them before it refused.

## Cause

`TransactionBuilder::read` cloned the key's entry in order to set one flag.

## Fix

It sets the flag in place.

## Test

`reading_a_key_does_not_copy_what_was_written_to_it`.

## Cost

None.
