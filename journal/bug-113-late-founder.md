# Bug 113: a founder that missed the founding counts as a lost disk

## How it showed

Seeds 2720212 and 2720305 of `--stores`, two of 400, never settled. In each, a founder was cut off while the cluster was founded, and two other
nodes of the five lost their disks in its first seconds. Three replicas of a range were then blank, and it elected nobody.

## Cause

It comes of the fix of [bug 7](bug-07-second-init.md). A founder that arrives after the founding cannot be told from one that was initialised again, so it
starts afresh as a newcomer. That makes a third lost disk where only two were lost. This is read from the traces, and no fix has confirmed it.

## Still open

No fix was tried. The range refuses, which is safe. Wait until every founder is ready before replacing any disk.

## Test

`known_issue_113_a_founder_that_missed_the_founding_does_not_count_as_a_lost_disk` is expected to fail. It replays a seed, so a change of timing
can make it pass without a fix.
