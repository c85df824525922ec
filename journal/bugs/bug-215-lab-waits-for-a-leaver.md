# Bug 215: a lab with a decommissioned node could not be resumed

Found by: an attempt to break the fix of [bug 209](bug-209-decommissioned-node-trusted.md), which caused it. No release had it.

## How it showed

After `node decommission` and `lab down`, `lab up` gave up after three minutes, though the cluster was serving.

## Cause

`lab up` starts every node, and waits until each is ready. A decommissioned node used to be ready, and now never is. The lab also put its questions to its first node, which may be that one.

## Fix

The lab asks a node that is ready, and does not wait for one that the directory lists as decommissioned.

Leaving that node stopped was rejected: the lab cannot know of it before the directory answers, and the user may want to recommission it.

## Test

`tests/faults/resumed_leaver.py`, which failed without the fix.

## Attempts to break it

On a secure lab whose first node was decommissioned, these all worked: `lab stop`, `start`, `clock`, `partition`, `heal`, `status`, `power-off`, `down`, `up` and `recover`, and `backup` and `audit` with `--dir`.
The recovery put that node back in service, as the runbook warns.
