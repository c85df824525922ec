# Bug 371: an atomic batch blamed a later transfer on a row's stale word

Found by: the simulator (seed 1026, on a commit that never landed), in a run by the fixer of the health checks (a model).

## How it showed

A batch was declined as `unknown_account` at its second transfer. By that timestamp its payer lacked the money for the first. The reason was true, and no money was wrong.

## Cause

The payer's row had refused the third transfer 67 ms earlier. That was taken to show that the first fitted. But a row that refuses keeps no intent, so the money was spent meanwhile.

A revocable vote had the same fault, found by reading: a payee could drop its intent for a read, and be frozen below the decline.

## Fix

If such a refusal has another timestamp than the decline, its row is asked to prepare only the steps that outrank the chosen refusal. A revocable vote that the decline needs is pinned.
[Deciding a decline](../deciding-a-decline.md#a-row-that-refuses-a-later-transfer) has the other options.

A recovery would take an intent for part of an operation to be the whole, and could commit it. So only an attempt with no staging record asks for one. Any other starts over without it.

## Test

`crates/testing/sim/tests/declines/batches.rs`. Its first two tests failed without the fix. The third failed once the rule about staging records was taken out.

## Cost

Only a batch that two rows refuse at different timestamps pays: up to two more round trips, and a second attempt if both rows are in other ranges. Its earlier transfers' money is tied up for that long.
A pin is one more round trip. No message or stored type changes.
