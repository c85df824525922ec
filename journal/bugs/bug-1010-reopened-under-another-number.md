# Bug 1010: an opening that was sent again got another number

Found by: a tester of the manual's caveats (a model).

## How it showed

Accounts were opened by name with no `id`, and paid by the ids that came back. A disaster lost all that, and the application sent it again as the runbook said.
All 12 payments were declined for good. In a tenant's span of 16 accounts, 8 or 9 customers of 12 got another's money, and each such payment said `committed`.

## Cause

`pick_id` drew at random each time, and the runbook did not say to send the `id`.

## Fix

The id is a hash of the name. After a gap that may have lost commits, no id is picked for a tenant until `tallydb recover finish`. The runbook says to send the `id`, before new clients come in.
[picked-ids.md](../picked-ids.md) has the options, and what remains.

All else that is drawn or read from a clock for a write was looked at, by reading:

| | When it is sent again |
|---|---|
| An opening's nonce, an action's nonce, the id of a Rust `transact` | No later request names it |
| The id that a command draws if it has no `--id` | It is printed, and must be given. The libraries draw none by themselves |
| A payment's day, if it has no `effective_at` | It is the later day, unless the first timestamp is given. The runbook now says so |
| A hold's expiry | It is later, so a hold that had expired holds money again, and a later payment may be declined. The runbook now says to void it |
| The day of `daily_debits` | Two days' payments count as one day's, and may be declined |

None of those leads a request to another account. The new cluster cannot know the first timestamp, so it cannot mend the last three.

## Test

`tests/faults/backups/reopened_under_another_number.py`, whose parts `plain`, `tenant` and `older` fail on 7d3d3572 whatever the runbook says. `switch` and `upgrade` check that nothing is refused in vain.
`crates/testing/sim/tests/recoveries/openings.rs` and `crates/tallydb/tests/ports/tenants/sending_again.rs` cover recoveries, restores and second disasters.

## Cost

One more command after a disaster, until which tenants' new customers need an `id`. A tenant's opening asks for the history, and for one more row if that has a gap.
A tenant no longer sees at which of others' accounts ranges begin.
