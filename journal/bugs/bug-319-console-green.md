# Bug 319: the console was green while `status` failed

Found by: a tester of the console (a model), in Chromium. 05fafd51 had it.

## How it showed

It was green with three of five votes in one zone, and for up to 8.5 s after its node was paused. It called a hung disk and a quarantined clock "resting".
With two nodes down for different reasons, it counted one.

## Cause

The page judged each node by a few of its figures, and knew none of the hazards. An overdue overview only faded one view.

## Fix

It shows [the assessment that `status` does](../health-judged-once.md), in the same words. The header counts every node that is down, and is not green while an overview is overdue.

## Test

`crates/io/server/console/test/hazards.js`, which failed without the fix.

## Cost

None that was measured.
