# Bug 497: `status` passed although one region had half of the votes

Found by: a checker of the promises (a model).

## How it showed

Four nodes had `regions = [[1, 2], [3], [4]]`, so every range had its votes as two, one and one. `status` passed. Without the first region, nothing served. No commit was lost.

## Cause

A region was reported only if it had a majority. Half is enough to stop a range.

## Options

| | |
|---|---|
| Give such a cluster three voters | It would outlive any region. But placement never takes voters from a range with under five, and would have to learn when that is safe |
| **Report it** | Chosen. Placement is unchanged |

## Fix

Any region that is over its limit is reported, and the limit was under half already. Placement still moves a vote only out of a majority: a range has four voters only for want of a fifth node, so no move would help.

## Cost

`status` fails in such a cluster until it has a fifth node.

## Test

`a_region_with_half_of_the_votes_is_reported_until_a_fifth_node_has_joined`.
