# Bug 223: a healed cluster did not answer in time

Found by: a sweep of 38,500 new seeds on commit c3dd6f2b, of which 5,000 had faults of stores and 4,500 an archive. It was the only failure. **Open.**

## How it shows

On that commit, `tally-sim --seed 22036956 --stores --trace` ends with "a healed cluster answers: Unavailable". The last fault ended at 26.8 s, and the cluster had settled.
The closing of the books, which learns every outcome, then got `unavailable` after 37.7 s. So that run's history was never checked.

The run has ε of 30 ms, 10 ms between nodes, and much contention: 3,739 attempts aborted. In its last second, placement was still splitting the range of one account's records.

## Cause

Not known. The guess is that those splits, one after another, used up a request's deadline, as in [bug 94](bug-94-flood-in-doubt.md). Nothing was tried.

## Test

None. Later changes to the protocol give that seed another run.
