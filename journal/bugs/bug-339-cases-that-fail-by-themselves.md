# Bug 339: three cases of `make faults` fail for reasons of their own

Found by: a tester of load (a model), who ran them on a busy machine and on a new one.

| Case | How it showed | Cause | Fix |
|---|---|---|---|
| `power_loss.py` | `range verify` failed with "Node 1 is slow" | The case restarts one node several times within seconds, and the runbook calls such a node slow for a while | It waits for `status` first, and is broken if that still fails after two minutes. Every check that it had stays |
| `crowded_revocation.py` | A revocation seemed to take 3.1 s, of 2 s allowed | The probe shared its process, and so Python's lock, with 100 flooding threads | The flood has a process of its own. The flood, the probe and the limit are the same |
| `slow_and_far.py` | It could not run `nft` | Nothing installed it | `make faults` installs it, with the other tools that its cases need |

## Test

The cases themselves. The first two failed only now and then, so there is no run that fails for certain without the change.

## Cost

None.
