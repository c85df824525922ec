# Bug 424: a `Commit` takes effect twice under two kinds of token

Found by: a tester of clients' records (a model).

## How it showed

A tenant committed `open-17` and then `pay-17`, on one key. `open-17` was sent again with an unconfined token. It committed again, over the later write.
The reverse order does the same. It needs no fault, and 05fafd51 has it too.

## Cause

The gateway moves a tenant's record into the tenant's namespace (`client/src/confinement.rs`). Neither kind of caller looks for the other's record.

## Fix

A commit that writes only keys under `tenant/N/` may be a copy of that tenant's, and the keys themselves name the namespace (`ledger/src/tenant/commit_ids.rs`).
An unconfined caller's commit of such keys keeps its common id, and also *claims* the id in that namespace, as a transfer claims its id under each debited account.
So two copies meet at one id, in either order or at once, and the second gets the first's record (`client/src/confinement/commits.rs`).

| Weighed | Why not |
|---|---|
| One namespace for all ids | A tenant could learn of another's ids, and use them up |
| Only read the other record first | Two copies at once both commit, as in [bug 262](bug-262-one-reference-two-namespaces.md) |
| Move the unconfined record into the namespace | One unconfined id could then commit once for each prefix, and older records would be missed |
| A row for each id, checked by way of the list of spans | More than is needed, and the list lacks a tenant that only ever used keys |
| Claim the id for every tenant whose keys are written | No tenant can send such a commit, and each could then block a commit of another's keys |

Three more things were needed.

- **A conflict may be with the other copy,** and would tell the program to run again. So the id is looked up after any answer but the commit's own record. That also keeps a late claim from committing below the conflict.
- **Earlier releases claimed nothing.** A tenant's commit first looks up the common id, and takes that record only if its digest is the commit's own. Any other may be a stranger's.
  A memo does not list its keys, so an old unconfined commit and a tenant's *different* one can still have one id. Two copies can also race while a node of an earlier release is the gateway of one.
- **The cross-check** counts a claim as a part of its commit, so one that a recovery has left alone is torn.

No other write has its id in a namespace. A transfer, a hold and a change have theirs under an account, and an opening is known by its account or [its name](bug-411-name-said-to-differ.md).

## A commit is never rewritten

The fix of [bug 346](bug-346-tenants-scan-never-commits.md) had the gateway cut a tenant's scans to its prefix. So one request was two transactions, with different digests and read sets.
A first patch built the request both ways, and knew either digest. Testers (models) broke that three times:

- A stranger's write made the unconfined copy a `conflict`, and the tenant's copy, still on its way, committed afterwards. A program that ran again under a new id did its work twice.
- A commit with a transfer and no writes names no prefix, so the patch took the tenant from the tokens. The copy was `duplicate` once those were revoked,
- and also while the first was under a second old, since the node's list lacked it.

Now `Scan` cuts the `scanned` that it returns, and the gateway passes a `Commit` on as it came. A tenant's wider scan is `forbidden`, as it was in 05fafd51. The second form of a request is gone, and with it all three cases.
The Rust client always cut the range as it scanned, before there was a `Commit`. No other library has users' keys.

| Weighed | Why not |
|---|---|
| Judge the unconfined copy by the tenant's reads | A real unconfined transaction would commit on stale reads |
| Judge the tenant's copy by the whole scan | Its conflicts would tell it of others' writes |
| Make the tenant's reads stale before answering, by a write in their range | Its other transactions conflict too, and a scan wholly outside the prefix leaves no read |
| Store a fence for the tenant's form, which each such commit checks | It keeps two forms of one request, and must not stop a later run that has the same form |

## A `duplicate` stays one

If another commit had the common id, an unconfined caller was told `duplicate`, and its claim never ran. The tenant's copy then committed, and the unconfined copy turned into `committed`.

Before that answer, the gateway now commits a *fence* under the tenant's id: a transaction that writes nothing. If the tenant's copy won the id, both callers get its record.
So the id in the namespace decides every answer. The fence's memo has the timestamp of the commit that had the common id, so all copies get the same `duplicate`.
That timestamp is all that a tenant learns, and only after an unconfined caller has sent a commit of its keys under that id. The cross-check passes over fences, since they have no other part.

## Test

`crates/testing/sim/tests/tenant_commits.rs` has both orders, two copies at once, older records, and a duplicate that races the tenant's copy. `a_commit_gets_its_first_answer_under_the_other_kind_of_token` uses gRPC and a Rust client.
`a_scan_beyond_a_tenants_keys_commits_unless_its_own_have_changed` has the refusal, through both.
`tests/faults/access/commit_under_two_tokens.py` is the case that showed it, and `upgrades/commit_of_the_last_release.py` sends the first copy to 05fafd51.
`access/commit_with_a_wide_scan.py` and `access/fresh_tenant.py` are the testers' later cases. They listed all keys, and now list `scanned`.

## Cost

None of this was measured.

- A tenant's commit with no transfer takes one more round, for the look-up. So does a conflict.
- An unconfined commit of one tenant's keys has one more operation, and stores a second record, with a memo of 18 bytes. A Rust client's passes a gateway. That is so in a cluster without tokens too, whose books may be a tenant's.
- Such a commit that is a `duplicate` takes one more round, and may store a fence. It is `outcome_unknown` if that fails.
- A tenant's program that listed the range that it had asked for must list `scanned`. A wide commit that is in doubt must be settled before the upgrade: the tenant's copy is `forbidden` afterwards.
- A `duplicate` that an earlier release answered has no fence until it is sent again.
