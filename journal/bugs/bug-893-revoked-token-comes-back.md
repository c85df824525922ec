# Bug 893: a token that was revoked before the last layer paid in the promoted standby

Found by: a tester of backups (a model), on real processes.

## How it showed

Layers were taken from where the call for the tokens failed, and were saved without them and without a word. The promotion went down to the daily backup, and took over a token that had since been revoked.

## Cause

A missing row of tokens was taken as leave to use an older one, without limit.

## Fix

A promotion takes tokens by default only from a final backup, and every final backup must have them, as must all three layers of `--final`. Any other layer warns if it has none.
After a disaster a secure standby refuses until it is given `--take-tokens` or `--no-tokens`. It then takes those of the source's newest layer, even if it opens at an earlier moment, since that knows of the most revocations. If that layer has none, or a later one was saved and has lost its manifest, it takes none.

## Cost

One more flag in a disaster. A sealed cluster takes no backup while its directory is down.

## Test

`tests/faults/backups/revoked_token_comes_back.py`, and `a_promotion_takes_tokens_only_from_the_newest_layer_and_unasked_only_from_a_final_one` in `crates/tallydb/tests/ports/backup/standby.rs`.
