# Bug 424: a `Commit` takes effect twice under two kinds of token

Found by: a tester of clients' records (a model).

## How it showed

A tenant committed `open-17` and then `pay-17`, on one key. `open-17` was sent again with an unconfined token. It committed again, over the later write.
The reverse order does the same. It needs no fault, and 05fafd51 has it too.

## Cause

The gateway moves a tenant's record into the tenant's namespace (`client/src/confinement.rs`). Neither kind of caller looks for the other's record.

## Fix

It is open. It was found late, and no fix has been built. These designs were weighed:

| Option | Trouble |
|---|---|
| One namespace for all ids | A tenant could learn of another's ids, and use them up |
| Read the other record first | Two copies at once both commit, as in [bug 262](bug-262-one-reference-two-namespaces.md) |
| Choose the namespace by the keys, whatever the token | Stored records lie under the old ids, and a commit can touch several spans |
| Each commit claims a row for its id, and checks its rival's, as references do | The likeliest. It adds a stored row, needs the list of spans, and must still read older records |

## Test

`tests/faults/access/commit_under_two_tokens.py` is expected to fail, in both orders.
