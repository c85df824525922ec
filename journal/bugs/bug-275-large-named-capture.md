# Bug 275: a named capture above its hold was `invalid`, and its retry could take the money

Found by: the tester who checked clients' records against the promises (a model).

## How it showed

`{id, amount: 150}` on a hold of 100 got `amount: must be 1 to -100`. After the hold was raised, the same request committed.

## Cause

The gateway left the amounts to the rows only if the hold had been adjusted. Otherwise it refused the capture itself, which records nothing. Its message printed the debit with its sign.

## Fix

The rows judge every capture that has an id, so it is declined as `exceeds_hold`, for good. One with no id stays `invalid`, since a hold has only one of those. The message has no sign.

## Test

`a_named_capture_above_its_hold_is_declined_for_good`, in `crates/testing/sim/tests/declines/endings.rs`, which failed without the fix.

The simulator missed it, since its history took `invalid` for any other refusal. The checker now objects to one for a named capture whose legs run as its hold's do.

## Cost

Such a capture now uses up its id. One that fits only a raised hold meets a conflict before it reads the new terms, as every smaller capture of an adjusted hold does.
