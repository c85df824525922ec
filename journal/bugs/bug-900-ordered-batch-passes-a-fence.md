# Bug 900: an ordered batch went on after `fenced`

Found by: a tester of backups, and a tester who checked clients' records (both models).

## How it showed

A planned switch began while batches funded a wallet and then spent that money. The first range raises its fence before the others, so a funding was `fenced`, and the spending was sent all the same.
It was declined for good, and that decline went into the final backup. No fault was needed.

## Cause

The batch stopped only at errors that were transient or in doubt, and those were lists with a default. `Fenced` was added later, and no compiler asked where it belonged.
`unauthenticated`, `history_changed` and the refusal of a client's release fell into the same default.

## Fix

`Error::class` names every variant, and everything that retries or goes on rests on it. A batch goes on only after a *permanent* error. The missing class was *blocked*: a retry alone does not help, but a copy may yet commit.
A name that no account has was the one such error that had been placed, by a special case.

The rest of the batch is `unavailable`, with the blocked transfer as its `field`. Giving them `fenced` was considered, but the manual promises `unavailable`, and the libraries already do not retry one that has a `field`.
The four libraries send a batch whole, and never decide its order, so they needed no change.

Three tables translated a gateway's failures by hand, each with a catch-all and another set of exceptions. They are now `Failure::of_earlier_step`, which has none.

## Cost

The rest of a batch whose token has ended is `unavailable`, where each transfer was `unauthenticated`.

## Tests

`an_ordered_batch_goes_on_only_after_an_answer_that_no_copy_can_change`, `tests/faults/backups/ordered_batch_in_a_switch.py` and `tests/faults/backups/ordered_batch_passes_a_fence.py`.
