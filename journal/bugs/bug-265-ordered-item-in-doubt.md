# Bug 265: the libraries called an ordered batch's item `invalid`, and it then moved the money

Found by: a tester of the client libraries (a model).

## How it showed

A batch's first try was delayed by 6 s, and the library sent it to another node. An item paid a name that no account had, and was reported as `invalid`. The account was opened, the first try arrived, and 700 moved.

## Cause

The retry loop knew that a try was in doubt, but the code that read the items did not. That code guessed from each item's code: three codes were taken to last, and every other became `outcome_unknown`, even with no doubt at all.

## Fix

In each library, one object now sees every try, and makes the call's result. After a try in doubt, each item's problem but `id_conflict` is `outcome_unknown`, as for a whole call. Otherwise an item keeps its code.

An item's `unavailable` thus reaches the caller, who used to be told to send the batch again. So the library now retries a batch that was cut short, as it does any request. A later refusal replaces neither an item's receipt nor its `outcome_unknown`.

## Test

`clients/tests/ordered_tries.py` gives all five drivers scripted answers.

## Cost

After a lost try, an item that is invalid for good is `outcome_unknown` too, until the batch is sent again.
