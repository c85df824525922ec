# Bug 1261: an older layer's tokens were taken where claims are never deleted

Found by: a tester of backups (a model), on real processes.

## How it showed

In a store that refuses deletions, the newest layer lost its manifest. `--take-tokens` took those of the layer before, and a token that had been revoked between the two paid again.

## Cause

A folder that still had its claim was taken for one that had never been saved, as in [bug 1012](bug-1012-kept-claim-hides-a-loss.md).

## Fix

Such a folder counts as a lost layer if the newest saved backup has kept its claim too. Counting it always was rejected: a disaster usually kills `--follow` within a layer, so `--take-tokens` would take none by chance.

## Cost

In such a store, a layer that was killed leaves the standby without the source's tokens. One case remains: the store kept only the last layer's claim, and then lost that very manifest.

## Test

`tokens_are_outdated_by_a_successor_or_by_a_layer_that_may_have_been_saved`, and `tests/faults/backups/kept_claim_revives_a_token.py`.
