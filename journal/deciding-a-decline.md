# Deciding a decline

**Decision.** One type, in `crates/core/txn/src/coordinator/decline.rs`, chooses a decline's reason and timestamp. **Status:** in use.

## The problem

The coordinator had three paths: record the first refusal, wait for the claims, or wait for every row. Each feature had to pick the right one.
Bugs [274](bug-274-sweep-declined-too-early.md), [282](bug-282-taken-reference-hidden.md) and [283](bug-283-batch-blames-later-transfer.md) came of that.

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

## What is left

A row that refuses keeps no intent. If two rows refuse one batch at different timestamps, the one that is not chosen could have had an earlier transfer at fault at the chosen timestamp.
The reason that is given is still true then. This was found by reasoning, and has not been seen.
