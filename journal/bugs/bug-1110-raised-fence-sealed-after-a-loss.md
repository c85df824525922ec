# Bug 1110: a fence that a recovery had kept was sealed over its loss

Found by: a developer (a model), in looking for siblings of [bug 1011](bug-1011-final-after-a-loss.md), and shown on real processes.

## How it showed

`backup --final` had raised the fence when most disks were lost. The recovery kept the fence, and lost a payment. `backup --final` was run again, as its error says to. Its backup was final, and the restored books lacked the payment.

## Cause

The cluster took no writes from its opening on, so nothing could be sent again. The new seal lay after the gap, and so looked sound.

## Fix

If `--final` finds the fence up already, and its second layer shows no write since a recovery's gap, it refuses before the seal. It says to call the fence off, and to have applications send again.

## Cost

A recovered cluster that has had no write, and whose `--final` is interrupted, needs `--call-off` before the next try.

## Test

`tests/faults/backups/final_after_a_loss.py raised`.
