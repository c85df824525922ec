# Bug 364: books of 05fafd51 lost their tenants' spans in a restore or a move

Found by: a tester of the operator's tools (a model).

## How it showed

A tenant paid an order under 05fafd51. The cluster was upgraded, and then restored or moved. An unconfined token paid the same order from the same account again, and opened a second account under one of the tenant's names.

## Cause

The fix of [bug 262](bug-262-one-reference-two-namespaces.md) put older tenants on the books' list only at the next write that gave a name or a reference. Until then only their tokens had their spans, and a backup, a recovery and a revocation drop those.

## Fix

Each node puts every tenant that has a token on the list, as soon as it has read the tokens and the books are not blank (`Client::record_tenants`).

### A tenant with no token

That left a tenant whose token was revoked before the upgrade, a backup of 05fafd51, and a list that a recovery has lost. Keys show where such a span begins, but its end is stored nowhere.

One background scan of all names and references, the *census*, now finds every namespace (`ledger/src/tenant/census.rs`). It is taken again after each restore or recovery.
An unconfined write first scans for its own text in all namespaces, unless the census is done and has found no unlisted namespace at or below its accounts. There is no race, since a tenant is listed before it writes.

| Where the write's account lies | Answer |
|---|---|
| Below the namespace that has the text | It goes on |
| From there to the account that the tenant's row leads to | `reference_taken`, or `id_conflict`: the span surely has it |
| Beyond that | `invalid`, with the advice to make the tenant's token. Nothing is stored, an ordered batch stops, and a retry of an earlier write still gets its record |

| Weighed, and not built | Why not |
|---|---|
| End a span at its highest used account, or at the next namespace | The first pays twice in the rest of the span. The second stores false declines, and spans may have overlapped |
| Have every reference wait for the census | It stops payments, also in clusters that never had a tenant |
| No census, and always scan for the text | Every cluster would pay for that scan for good |

The first build started the scans of a whole batch at once, and some of its items were `overloaded`. A gateway now has 256 under way at most.

### A span that was listed too short

Found later, by reading. Under 05fafd51 a tenant paid with a wide token, which was revoked, and a narrower one survived. The upgrade listed the narrow span, and the census only asked whether a namespace was listed.
So an unconfined token paid the same order again, from the same account.

The census now notes the highest account that each tenant is seen to have had. If that is beyond the listed end, the end is unknown, and the table above applies. It goes by three signs:

| Sign | Why the one before is not enough |
|---|---|
| The account that a name has, or a reference's payer | |
| Every leg of the payment that a reference leads to | An order with two debits has its payer within the narrow span, and was paid twice from its second account |
| The spans of the tokens in the action log | The wide token may have paid only within the narrow span |

A wrong belief, above: a revoked token's span is stored, in the action log. But a backup lacks that log, and it also has requests that failed. So its spans cause refusals, and never declines.

Until the census is done, nothing shows whether a listed span is whole. A write that repeats a listed tenant's text from beyond its span is `unavailable` meanwhile, unless the tenant's own row decides it.
The census has a new row, so those of format 11 are taken again. One that follows a restore or a recovery builds on the last, and looks up only the payments since the two histories parted.

### A short span, and no action log

Found by a tester. 2fc6029d listed the narrow span, and the books came by its backup. Nothing in them lay beyond that span, so the list was believed, and an unconfined token paid the order again from an account that only the wide token had.

After a restore or a recovery, the census now reads the list as of each namespace's oldest row that no finished census accounts for. If the list lacked the namespace then, its end is *in doubt*, and so unknown.
Any token of that tenant settles the doubt, since no token outlasts a restore or a recovery. The census's row keeps both the doubts and what has settled them, and the next census inherits those that are left.
A tenant that began under format 11 or later was listed before it wrote, and is never doubted. Neither is one whose books were upgraded in place, with the action log whole.

| Rejected, on paper | Why |
|---|---|
| Compare a row's age with the list's last write | Each new tenant would put all earlier ones in doubt |
| Take a doubted namespace off the list | Gateways' copies rely on a list that only grows, and the listed part of the span is certain |
| Believe the action log after a recovery | It may have lost the very entry. A recovery needs new tokens anyway |

This also doubts an old tenant whose books an earlier release restored or recovered, if the tenant has no token at the upgrade.
The reads of the list's past may need the archive, and were not timed. There is one at most for each namespace on a page.

**What no fix can know:** whether the token that the operator then makes has the whole span, if nothing with a name or a reference lies beyond it. That span is taken at the operator's word.

### A cluster without tokens

It ignored the list, even if it was restored from a cluster that had tenants. Its gateways now go by the list too. Only a restore can add to the list there, so a node reads it once, when the census is done.
If both are empty, the node stops checking it (`Client::look_for_tenants`).

| Rejected, on paper | Why |
|---|---|
| Always check the list | Every reference would depend on the list's range, in clusters that never had a tenant |
| Refuse to restore tenants' books without tokens | It stops rehearsals, and misses a cluster whose certificates are taken away |

## Test

`the_books_learn_the_spans_of_old_tenants_without_any_request`, in `crates/tallydb/tests/fixtures/format10.rs`, which fails without the fix.
So does `a_tenants_name_and_reference_stay_taken_in_a_cluster_without_tokens`, in `crates/tallydb/tests/ports/backup/tenants.rs`. The case is `tests/faults/backups/tenants_without_tokens.py`.
For a tenant with no token, `old_tenant_without_token.py` and `old_tenant_of_large_books.py` in `tests/faults/upgrades` are broken without the fix.
The simulator has `a_tenant_whose_span_is_unknown_keeps_its_names_and_references`.
For a short span it has `a_span_that_was_listed_too_short_frees_no_reference` and `an_order_of_an_account_beyond_the_listed_span_is_not_paid_twice`. Without an action log it has `a_span_that_was_listed_after_its_rows_is_in_doubt_once_the_action_log_is_lost`.
The case is `tests/faults/upgrades/old_tenant_with_short_span.py`.

## Cost

A node compares two lists in its memory ten times a second.
On a node without tokens, names and references need the list's range from its start until that one read.

The census reads all names and references once, and looks up the record of each tenant's reference. Those look-ups were not timed. While writes scan for their text, a batch of 5,000 transfers with references took 1.6 to 1.9 s, and otherwise 0.3 s.
That was a debug build on a busy machine. It lasts until the census is done, and every tenant has had a token.
