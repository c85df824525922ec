# Bug 176: a revoked token came back

Found by: a tester, on real processes.

## How it showed

A token was revoked while the call that made it was still unanswered, since a link was cut. Both calls answered 200, and the token then worked for good. That happened to 6 of 76 tokens.

## Cause

The table is changed by compare-and-swap. The swap committed, its reply was lost, and the next copy was refused. The loop read the table again, found the name free, and made the token a second time.
The same loop could revoke a later token of the name that it had revoked already.

## Fix

Each revision makes or revokes one token. If the table differs by fewer tokens than revisions, one has come and gone, and a maker that does not find its own answers `outcome_unknown`.
A revocation removes only the token that it first saw.

[Bug 216](bug-216-orders-have-no-id.md) replaced both rules, and with them the cost below. The swap is now a transaction, so every copy of it has the one outcome (`server/src/access/token_orders.rs`).

## Test

`a_token_that_is_revoked_before_its_maker_hears_of_it_stays_revoked` and `a_revocation_spares_the_next_token_of_that_name`, in that file.

## Cost

Making a token can end in `outcome_unknown` with no fault, if another is both made and revoked during the call. Its secret is then never given out.

## Attempts to break it

The first case brought back none of 94 tokens in 22 one-way cuts.
A token that was made again while its revocation was unanswered was revoked too in 5 of 9 cases before the fix, and in none of 8 after it. With no fault, three callers who made and revoked tokens without pause got `outcome_unknown` for 1 of 65 at round trips of 60 ms, and for none of 317 at 2 ms.
