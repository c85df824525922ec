# Bug 209: a decommissioned node was still trusted

Found by: running a secure cluster from the runbook.

## How it showed

A node was decommissioned and stopped, and the root token was then taken out of every other node's file. The node came back with its old file and a valid certificate.
The others answered that token with 401. Through this node it moved money, and made an admin's token. `/readyz` there said `ready`, and `status` passed.

## Cause

A node checks its clients' tokens itself, and its peers trust the calls of any node with a certificate. Decommissioning only moved replicas.

## Fix

The directory stores that a node *has left*, once it was told to and no range has it (`directory_leader/leavers.rs`). The list travels with the list of members. Each node then ends that node's
connections, refuses new ones of every kind, and says why in its hello, so that the leaver's `/readyz` can say it too. Each node also keeps the list in its data directory, so that it holds after a restart with no directory.
`node list` says "decommissioned" only once the fact is stored. `recommission` undoes it.

## Considered and rejected

- **Refusing from the order on.** A leaving node still votes, perhaps for hours, and clients still use its gateway.
- **Working the list out afresh, with nothing stored.** The directory calls a leaver empty only while every range has reported lately. So any range without a leaseholder would have let the node back in.
- **Refusing only its gateway's calls.** Frames carry calls too, for relays.
- **Having the node refuse by itself.** It may never hear the order, and its files are the thing that is not trusted.
- **A version on the list, passed in hellos.** We feared that a node with a stale list would never hear of a recommission, if the recommissioned node had come to lead the directory.
  It does hear, through the detours that routers take round a broken link. The test stages this.
- **Exiting when told.** A program that recommissions a running node would break.

## Limits

- A node that is "leaving" is trusted, and stays so for as long as its replicas have nowhere to go.
- Nodes learn of it within about a second, as they do of a revoked token. One that is cut off from the directory learns when it is back.
- The leaver keeps whatever replicas it had not yet dropped, and can still pass for a node of the cluster to *clients*. Only a new authority ends that.
- By reading: if the power fails everywhere just as the leaver's last move ends, that range may wait for the leaver, whom its peers then refuse until it is recommissioned. That is a wait, and was not staged.

## Tests

`nothing_can_be_done_through_a_decommissioned_node_until_it_is_recommissioned`, on a secure lab, and a unit test each of the peers and of the directory.

## Attempts to break it

A node was decommissioned under 0.1.0, and started after the upgrade with a root token of its own. It paid nothing, made no token, read no balance and could not recommission itself over HTTP, and the command line and SQL got nothing through it either.
A node that was decommissioned while it was down was refused too. Resuming that lab failed, which is [bug 215](bug-215-lab-waits-for-a-leaver.md).
