# 36. Four false assurances

Found by: the audit of 4ba760e.

## How it showed

1. `status` succeeded while a founder had never started.
2. `node drain 1` drained node 6, which had taken over node 1's address.
3. The gauge behind `CertificateExpiring` gave 365 days while the authority ran out.
4. After a blackout with three of five nodes back, `--trust-disk` on "that one", as the runbook said, did nothing.

## Cause

1. Only a node that the directory lists could count as silent.
2. The request did not name its node.
3. Only the node's own certificate was looked at.
4. The runbook was wrong: every node that has restarted may have been rolled back, so each is doubted.

## Fix

1. A voter is silent unless it has reported.
2. `DrainRequest` names the node, and any other refuses.
3. An identity expires with the first certificate of its chain, its own authority included.
4. The runbook says that each node that has restarted needs the flag. One operator's word about one disk cannot vouch for another.

## Test

`tests/faults/absent_founder.py`, `a_node_is_not_drained_in_place_of_another`, and
`an_identity_expires_with_its_own_authority_if_that_comes_first`.

## Cost

`DrainRequest` has a new optional field.

## Tried and failed

Making the old step work, with the flag on one node of the three. It cannot be safe: a commit may be on a node without the flag
and on the two that are down, and if that node was rolled back, the three look just the same.

## Attempts to break it

On five real nodes, `status` failed with one node down, with three up after a blackout, and with those three serving under `--trust-disk`. A new node took over all three
addresses of a dead one, and `node drain` refused to drain it in the other's place. Certificates were not tried.
A [founding](bug-113-late-founder.md) now waits for every founder, so `absent_founder.py` sees `status` fail for that reason.
A voter that the directory does not list is left to `status_counts_a_voter_that_is_leaving_until_it_has_left`.


On five real nodes, the runbook's present step, with the flag on all three, served again. With a founder absent, `status` failed and named it. Once it had come, `status`
succeeded, and it failed again when that node was killed. The gauge counted an authority that expires first.
