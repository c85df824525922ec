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

Four more things were needed.

- **A conflict may be with the other copy,** and would tell the program to run again. So the id is looked up after any answer but the commit's own record. That also keeps a late claim from committing below the conflict.
- **Earlier releases claimed nothing.** A tenant's commit first looks up the common id, and takes that record only if its digest is the commit's own. Any other may be a stranger's.
  A memo does not list its keys, so an old unconfined commit and a tenant's *different* one can still have one id. Two copies can also race while a node of an earlier release is the gateway of one.
- **A gateway cuts a tenant's scans to its prefix** ([bug 346](bug-346-tenants-scan-never-commits.md)), which changes the digest. The retry was then `duplicate`, also with a transfer. The gateway now builds the request both ways, and knows either.
  With no writes, it takes the tenant from the tokens, by the transfer's payer. A tester (a model) found that missing.
- **The cross-check** counts a claim as a part of its commit, so one that a recovery has left alone is torn.

No other write has its id in a namespace. A transfer, a hold and a change have theirs under an account, and an opening is known by its account or [its name](bug-411-name-said-to-differ.md).

## What is still open

The same tester found that the two forms of a request with a scan beyond the prefix have different read sets. So a stranger's write makes the unconfined copy a `conflict`, and the tenant's copy, still on its way, commits afterwards.
One id still takes effect once, but the conflict is not final. `tests/faults/access/commit_with_a_wide_scan.py late` is expected to fail. It was found too late for any of these to be built:

| Weighed | Trouble |
|---|---|
| Judge the unconfined copy by the tenant's reads | A real unconfined transaction would commit on stale reads |
| Judge the tenant's copy by the whole scan | Its conflicts would tell it of others' writes |
| Make the tenant's reads stale before answering, by a write in their range | Its other transactions conflict too, and a scan wholly outside the prefix leaves no read |
| Store a fence for the tenant's form, which each such commit checks | The likeliest. It is a new kind of row, and must not stop a later run that has the same form |

A commit with a transfer and no writes names no prefix. If its tenant has no token left, an unconfined copy is still `duplicate` (that case's `revoked`). The books' list of spans would serve, and was not tried.
Also, a `duplicate` that a common id caused does not stop the tenant's own copy, since that id must not show to it. After that, the unconfined copy is `committed` too.

## Test

`crates/testing/sim/tests/tenant_commits.rs` has both orders, two copies at once, and older records. `a_commit_gets_its_first_answer_under_the_other_kind_of_token` uses gRPC and a Rust client.
`tests/faults/access/commit_under_two_tokens.py` is the case that showed it, and `upgrades/commit_of_the_last_release.py` sends the first copy to 05fafd51.

## Cost

None of this was measured.

- A tenant's commit with no transfer takes one more round, for the look-up. So does a conflict, and a scan beyond the prefix takes two more.
- An unconfined commit of one tenant's keys has one more operation, and stores a second record, with a memo of 18 bytes. A Rust client's passes a gateway. That is so in a cluster without tokens too, whose books may be a tenant's.

The last tester (a model) found that a commit with a transfer and no writes is also `duplicate` while the tenant's first token is under a second old, since the node's list of tokens lacks it. It pays once.
`tests/faults/access/fresh_tenant.py` is expected to fail.
