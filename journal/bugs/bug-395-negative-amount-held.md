# Bug 395: a refused capture spoke of "the -60 that was held"

Found by: a model.

## How it showed

A capture whose `legs` took too much from a debited account was rightly `invalid`, but its message gave a negative amount as held. So did the one for a hold that had been lowered since.

## Cause

Both printed the hold's leg with its sign.

## Fix

They give the amount without a sign, and the first also gives the leg's bounds: "must be -60 to 0, since 60 is held for account 1".

## Test

`a_capture_of_too_much_is_told_what_is_held_without_a_sign`.

## Cost

None.
