# Bug 1060: one call of 40 KB, from a read-only token, aborted any node

Found by: a tester of bad input (a model).

## How it showed

A tenant's auditor sent a commit whose condition had a refusal nested 20,000 times. The session's thread overflowed its stack, and the node aborted. One call to each node stopped the cluster.

## Cause

`Refusal::AtStep` contains a `Refusal`. Its decoder was derived, postcard has no limit on depth, and a call is decoded before its role is checked.

## Fix

The type's own decoder refuses more than 1,000 levels, so every port and every file is covered. No release makes more than two.
Every `specimens` test now fails if its type contains itself by any other way, and also decodes 500 damaged forms of each specimen.

| Weighed | Why not |
|---|---|
| Refuse an `AtStep` inside another | An admin's hand-made `Restore::Load` could store one, and its log would then stop every replica |
| A limit only for clients' calls | A backup's file and a peer's frame would still overflow the stack |

A record that was made by hand with over 1,000 levels, and loaded into an earlier release, no longer decodes. No reader of records could ever make sense of it.

## Test

`a_refusal_of_any_depth_is_decoded_or_refused`, in `crates/core/types/src/wire/bounded.rs`, and `tests/faults/ports/nested_refusal.py`.

## Cost

A thread-local counter for each refusal of a step. It was not timed.
