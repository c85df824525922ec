# Deciding a decline

**Decision.** One type, in `crates/core/txn/src/coordinator/decline.rs`, chooses a decline's reason and timestamp. **Status:** in use.

## The problem

The coordinator had three paths: record the first refusal, wait for the claims, or wait for every row. Each feature had to pick the right one.
Bugs [274](bugs/bug-274-sweep-declined-too-early.md), [282](bugs/bug-282-taken-reference-hidden.md) and [283](bugs/bug-283-batch-blames-later-transfer.md) came of that.

## Options

Only the last was built.

| Option | Why not, or at what cost |
|---|---|
| Wait for every row | [It has failed before](one-id-for-each-account.md): doomed transfers tie up money, and any busy row throws the refusal away |
| Ask the rows in the order of their reasons | A retry after contention must begin with the contended row, and a sweep with its payer |
| **Wait for the premises, and for the rows that could outrank the refusal** | A plain transfer waits for nobody, as before |

A refusal that lies below one of those votes is asked for again above it, as only claims used to require. That also mends a batch that blamed its later transfer at a timestamp at which an earlier one had no money yet.

## What went wrong

My first version told the coordinator's other local rows that they were asked alone, so they waited with intents elsewhere. Four scenarios in `crowds.rs` failed at once. They pass unchanged.

## A row that refuses a later transfer

Such a row keeps no intent, so it vouches for a batch's earlier transfers only at the timestamp of its refusal. That was first left open, as never seen. It then showed as [bug 371](bugs/bug-371-batch-blames-on-a-stale-word.md).
The options were weighed by reading, and only the last was built.

| Option | Why not, or at what cost |
|---|---|
| Ask both rows again until their timestamps agree | Two busy rows each vote their own present, and never agree |
| Stamp another attempt ahead of the clock, as a late sweep does | Every commit on those accounts would wait for a doomed batch's timestamp |
| Read the row at the decline's timestamp, and judge it in the coordinator | The coordinator has no index of the row's holds. Two such batches could each wait for the other's intents |
| **Have the row prepare the earlier transfers alone** | It is then a vote like any other. The attempt must have no staging record |

## What is left

Nothing that is known to be wrong. If several accounts are at fault in one transfer, whichever refuses first is named.
