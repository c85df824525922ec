# Bug 495: the lists of nodes counted a dead range's lease and load

Found by: a tester of the console (a model).

## How it showed

25 s after a range had lost its majority, the console gave its last leaseholder one lease and no load. `/v1/nodes` and `node list` gave it two leases and 46 operations a second.

## Cause

They showed the directory's sums of the last reports, which never lapse. [Bug 450](bug-450-console-dead-range.md) was fixed only for the console.

## Options

| | |
|---|---|
| Let reports lapse in the directory | It costs no call, but it is a second rule, and touches what placement goes by |
| **Count from the list of ranges, as the console did** | Chosen |

## Fix

`RangeInfo::count_leases` is the one count, for the console, `/v1/nodes`, `ListNodes`, `node list`, `status` and SQL's `nodes`. The directory is unchanged, and `Client::nodes` still gives its sums, which cost one call.

## Cost

A list of nodes takes a call for each range, and waits 0.8 s for those that have no leader.

## Test

`a_range_that_lost_its_majority_is_explained_while_the_directory_is_well`.
