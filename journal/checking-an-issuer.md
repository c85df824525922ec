# Checking cards, sweeps, names and dates from outside

## The problem

These features meet in one row: a sweep's amount depends on holds that are being adjusted, and a dispute's room on refunds that are sweeps. Each author's tests and model
have that author's reading of the rules. The [black-box suite](../tests/conformance) needed a second reading, made from the interface and before the code was there.

## Options

| | |
|---|---|
| Extend `wallet` and `payments` | Each keeps every past state of an account, so each new quantity needs a history. It would also change the workloads of some thirty scenarios |
| One small workload for each feature | Misses what happens between features, which is where every find below was |
| **One new workload, replayed in one pass** | Reads are sorted in among the writes by timestamp, so the model has only a present. Chosen |

A list has no timestamp. It must be an unbroken run of the final list, and the first item that it lacks says how fresh it is. Names have no timestamps in their answers either, so they are judged by real time alone.

Where the documents allow a decline and do not demand one, as for lowering a frozen account's hold, the model accepts both.

## What it found

All of these were in branches, and were fixed before or soon after those were merged.

- A sweep that was also a reversal used up its legs of the allowance, and not what it moved. Later refunds were then declined for no true reason (bug 225).
- A capture of the rest was `invalid` if an over-capture had just ended its hold, because the rest was negative (bug 226).
- The feed's `void` of an adjusted hold had the legs as placed, which could be less than had been captured.
- `import` did not know `period_closed`, and stopped at a hold that was last lowered while its account was frozen.

The model was wrong twice. An account that was forced below its limit cannot pass money through, even if its two legs sum to zero. And a `void` has its hold's legs and tags.

*issuer-export* then failed on c4e2c9e8, because the mended import voids such a hold, which the documents did not say. They now do, and the check allows a void of just those holds.

## A zone's absence took four tries

| The measure | Result |
|---|---|
| Every replica that moved, between two moments of rest | Before the change to placement, 535 of 101 for zone 1, and 262 of 127 for zone 3. After it, no verdict: under load, placement did not rest for 10 s in 90 |
| Those of 40 idle ranges, at fixed times | 119. None moved during the absence. The scenario's own lease transfers had held placement off for a minute, so it began to spread the load as the zone returned |
| The same, with no lease transfers | 5, where 4 were allowed. That is as many as one range has |
| Idle ranges that are in no cell that there was | None. Kept, though it was not run on a build from before the change |

The last is weaker than the target, which counts every move. From outside, under load, a move for balance cannot be told from a move for the absence.
