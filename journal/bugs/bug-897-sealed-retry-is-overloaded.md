# Bug 897: behind a seal, a tenant's token made retries `overloaded` for good

Found by: a tester of backups (a model).

## How it showed

A tenant's token was made on a sealed cluster. From then on, every transfer with a reference got 429, whether it was new or had committed. Clients retried it, and were not told to move.

## Cause

A gateway must put the tenant on [the list of namespaces](bug-262-one-reference-two-namespaces.md) before such a commit. It dropped the error of that write, tried 32 times, and called the result an overload. The census dropped its errors too.

## Fix

A note's write now fails with its own error, unless only its outcome is unknown (`client/src/notes.rs`). If that error stops only new writes, as a fence and a full disk do, the gateway looks for the request's record.
A request that has one changes nothing, and goes without the note. Any other gets the error.

The first proposal was to send every request without its note after `fenced`. That is unsafe: a fence reaches ranges one by one, and can be called off, so the request could commit unchecked.
Doing so only behind a seal is safe, but leaves retries without their outcomes while the fence is only raised.

## Cost

One look-up for each such request that is refused.

## Tests

`without_its_note_a_retry_gets_its_outcome_and_a_new_payment_is_refused`, and `tests/faults/backups/sealed_retry_is_overloaded.py`.
