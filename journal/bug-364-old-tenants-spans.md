# Bug 364: books of 05fafd51 lost their tenants' spans in a restore or a move

Found by: a tester of the operator's tools (a model).

## How it showed

A tenant paid an order under 05fafd51. The cluster was upgraded, and then restored or moved. An unconfined token paid the same order from the same account again, and opened a second account under one of the tenant's names.

## Cause

The fix of [bug 262](bug-262-one-reference-two-namespaces.md) put older tenants on the books' list only at the next write that gave a name or a reference. Until then only their tokens had their spans, and a backup, a recovery and a revocation drop those.

## Fix

Each node puts every tenant that has a token on the list, as soon as it has read the tokens and the books are not blank (`Client::record_tenants`).

A backup that 05fafd51 made has no spans, and nor have its disks if they are recovered before this release has served on them. Their keys show only where each span begins. To guess the ends would refuse other payers' references, so those spans are known again once their tokens have been made again.
The same mends a list that a recovery has lost, and the runbook makes the tokens before it lets applications in.

**Still open:** until then an unconfined token can use such a tenant's reference again. So it can if the token was revoked before the upgrade (`tests/faults/upgrades/old_tenant_without_token.py`).
A scan of all names and references could find the highest account that each tenant used. That was not built: it misses the rest of the span, whose end is stored nowhere, and every reference would wait for the scan.

### A cluster without tokens

It ignored the list, even if it was restored from a cluster that had tenants. Its gateways now go by the list too. Only a restore can add to the list there, so a node reads it once, when the books are no longer blank.
If it is empty, the node stops checking it (`Client::look_for_tenants`).

| Rejected, on paper | Why |
|---|---|
| Always check the list | Every reference would depend on the list's range, in clusters that never had a tenant |
| Refuse to restore tenants' books without tokens | It stops rehearsals, and misses a cluster whose certificates are taken away |

## Test

`the_books_learn_the_spans_of_old_tenants_without_any_request`, in `crates/tallydb/tests/fixtures/format10.rs`, which fails without the fix.
So does `a_tenants_name_and_reference_stay_taken_in_a_cluster_without_tokens`, in `crates/tallydb/tests/ports/backup/tenants.rs`. The case is `tests/faults/backups/tenants_without_tokens.py`.

## Cost

A node compares two lists in its memory ten times a second.
On a node without tokens, names and references need the list's range from its start until that one read.
