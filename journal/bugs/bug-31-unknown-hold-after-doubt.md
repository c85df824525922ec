# 31. A capture was reported as declined, and its earlier try then moved the money

Found by: the audit of 4ba760e.

## How it showed

A capture's first try was delayed on its way. The retry, at another node, was declined as `unknown_hold`. The hold was then
placed, and the first try captured it.

## Cause

The ledger does not record `unknown_hold`, but all four libraries took any receipt as final.

## Fix

After a try in doubt, `unknown_hold` counts as one more unknown outcome. The library goes on trying, since the hold may come,
and at its timeout says `outcome_unknown`. The same holds for a void.

## Test

The shared scenario "a capture is not declined for want of its hold while an earlier try is in doubt".

## Cost

A capture of a hold that never comes, if it meets a failover, takes its whole timeout.

## Tried and failed

Ending the call at once. Callers, and the Go driver's check, rely on a call being in doubt only when its time is up.

## Attempts to break it

The shared scenario fails if the rule is taken out of the Go library. Java's retries were read for other answers that could follow a doubt, and each error but a conflict stays `outcome_unknown`.

With the Python library and a delayed link to a real node, a void in doubt ended as `outcome_unknown`. A capture whose hold came 7 s late, just as its first try was
let through, was reported as captured, and paid once.

A scripted node later left a write in doubt in five ways, and then refused its retry in sixteen, through each of the five drivers. All 400 calls ended as `outcome_unknown`, or as `id_conflict` where that was the refusal.
