# Checking reboots and recoveries from outside

**Decision.** The [black-box suite](../tests/conformance) tells a restart from a reboot, and follows `init` and `recover` as an operator would. Each new scenario was written from the design
before its code existed, and was run on release 0.1.0 to see whether it can fail. A slice of them runs in `make test`.

**Status.** In use. [test-runs.md](test-runs.md) has the runs.

**Prior art.** Jepsen's nemeses and its controls, which must fail.

## The problem

Release 0.1.0 passed 109 of 110 scenarios while nine bugs that lose data or give a wrong answer were open. The scenarios stopped just short of each. `two-rolled-back` took its snapshots
three seconds before the cut, so the two lagging nodes could always show the rollback. A pass said little, and would have said as little of the fix.

## What fails on 0.1.0

One run each, with seed 1. That release has no `lab power-off`, so a wrapper made it a kill. All but the last row ran without the new rule for ids, which would have hidden the rest.

| Scenario | Bug | How it fails |
|---|---|---|
| *unnoticed-rollbacks*, *rollbacks-without-reboot*, *rollbacks-in-blackout* | 8 | `durable`: the commit is gone at the first look-up |
| *reboot*, *blackout* | 8 | `no-guessing`, 12,753 and 11,026 times: four nodes serve |
| *restart* | | `recovers`: three restarted nodes wait for a fourth |
| *stamps-after-unseen-rollback* | 27 | `unique-timestamps`: 413 pairs of commits tie |
| *init-everywhere* | 7 | `histories`, `durable`: a second history serves under the old name |
| *gap-of-restore* | 191, 200 | `histories`, 79 times |
| *three-nodes*, or any other | 201 | `exactly-once` 319 times, and `durable` 3,629 times |

The scenarios of `recover` cannot run there. *stamps-after-reboot* and *stamps-after-rollback* pass there, and guard only against a new mistake.

## Wrong guesses

**That a rollback and a clock that goes back would be enough for a tie.** In one cell every peer had heard from the node since its snapshot, so it found out, and waited for a roll call.
The tie takes two ranges that share only that node. The second range's other voters must also be dead while the clocks are fast, or the leases that they promised keep it above the first range's timestamps.
The node has to lead with no directory to order that, so the other four are given too wide an ε. Then 10,000 transfers a second in each pass meet often, since a lane has a timestamp only every microsecond.

**That survivors with every commit always open.** With general transactions running, two of two such recoveries stayed shut, with 1,344 and 1,500 transactions cross-checked and none torn.
A transaction that only read a key leaves nothing to check it by. The design allows that, and the runbook says to expect it. So *composed-recover* keeps a majority of disks.

**That a process id names a node.** On a machine with 32,768 ids and several builds running, two dead nodes' ids were reused within 40 s. The suite took them for alive, and did not restart them.
It now compares the start time too, as the lab does.

## What the scenarios found

Bug 213: a recovery dropped the action log's entries about tokens and the cluster, even when it had lost nothing. The check that found it is the old one that every split is in the log.
It had never run across a recovery, because the scenarios of survivors had only the plain load.

[Bug 218](bugs/bug-218-confirmed-decline-stale-scan.md): a transaction with a scan and two debits was declined where it had to conflict. The ordinary loads showed it a few times in 90 scenarios.
A first scenario that aimed at it saw none in 1,446 declines. With skewed clocks, and a look-up that raises the floor of the second id, *declined-readers* saw 33 in 444.

Apart from the suite, 24 recoveries were made from one or two survivors that lagged, by slow disks, broken links or a cut, under transfers, holds, references, refunds and atomic batches.
Thirteen opened, and eleven stayed shut and were restored at their cuts. After everything had been sent again, every balance was exact.

## Choices

| Question | Chosen | Why not the other |
|---|---|---|
| How clients cross a recovery | `history_changed` is a refusal only until they name the new history. From then on it is a violation | Excusing it throughout would leave every read in the gap unchecked |
| The control | *forged-tokens* runs with the rest, and passes only if it loses its commit | A control that runs only when named is not run |
| A rehearsal | A second lab, beside the original, which keeps running | In the same lab the two histories never run at once |
| What goes in `make test` | Sixteen scenarios with the plain load, whose tightest limit is 25 s | Those of two cells need placement to hold still, which it does for only a minute. Those of gaps need SQL, which that binary lacks |
