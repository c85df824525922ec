# Bug 159: a split made a healthy node unready for half a second

Found by: a tester, on real processes.

## How it showed

After a plain split under load, one node's `/readyz` said "the node is not in touch with every range" for 0.508 s. That was one split in about 45, on five real nodes.
No request failed, but a load balancer would have taken the node out.

## Cause

A heartbeat for a voting replica that the node lacks makes it unready until half a second has passed without another. The first heartbeat of a split's right half can come before the
node has applied the split. The node kept one time for all such heartbeats, so it waited on after it had the replica.

## Fix

The node keeps that time for each range, and forgets it when it applies the split that makes the range. A node that has yet to be ready for the first time waits as before.

A node is still unready from that heartbeat until it has applied the split, since it does lack a voting replica then.

## Test

`a_node_is_soon_ready_once_it_has_both_halves_of_a_split`, in which the node's log is slow. On 2 of 16 world seeds, one split in ten still leaves the node unready for under 20 ms
after it has both halves. That was not traced. It may be installing the snapshot that the leader offered meanwhile.

## Cost

None. Only what the node reports has changed.

## Tried and failed

Only reasoned about: ignoring such heartbeats for a moment would remove the short spell too. But a node that had missed a split, and needed a snapshot, would then pass for ready for that moment.

## Attempts to break it

On five real nodes under load, 120 splits left no node unready at any poll. With 60 ms added to one node's disk, each of 25 splits had left it unready for 0.5 to 0.6 s.
Now all but two of its spells took about 0.1 s or less, and the longest 0.57 s. A node that was killed or emptied, and missed five splits, had every replica when it was first ready.
