# Bug 214: old snapshots passed for a majority, and a torn cluster opened

Found by: reading the planner of [a recovery](../recovery.md), and shown on real processes. No release had it.

## How it showed

One range was on nodes 1 to 5, and another on 4 to 8. The volumes of 1, 2 and 3 were snapshotted. A transfer of 500 then went from the first range to the second, which took more transfers for four seconds.
The disks of 4, 5 and 6 were lost, and 1, 2 and 3 were put back from their snapshots. The runbook says to keep such disks, however old.

`recover verify` found nothing torn, and opened the cluster. It told applications to send again only what came 3.7 s after that transfer. The payee had the 500, the payer had not paid it, and the audit was off by 500.

## Cause

The plan took a range to have every commit if most of its voters had a store of the lineage that it had admitted. A snapshot has that lineage. So only the second range counted towards the cut, and the cross-check began after the torn transfer.

The weakness was known, and thought harmless, since the check then ran from the least closed timestamp of all ranges. But it did so only if *no* range was known to have lost its majority.

## Fix

A store counts only if the range has admitted that very store, and its boot token proves it. Both are needed: a snapshot that has not been started has the admitted id and no token, and one that has been started has a token and a new id.
A cluster of one needs no token, since it believes its disk at every start too.

| Option | |
|---|---|
| Always cut at the least closed timestamp of all | The plan would still say that nothing is lost, and lost users' keys would not be looked for |
| Also believe a range whose voters are all there, as an election after a blackout does | Five old snapshots would pass, and whoever runs `recover` may have just those |
| **Believe only boot tokens** | A sound range whose machines have rebooted is checked as if it had lost its majority |

## Test

`old_snapshots_of_a_majority_do_not_vouch_for_their_range`, with snapshots that have run and ones that have not.

## Attempts to break it

Ten real processes had a payer's range on one cell and its payee's on the other. One cell was put back to before a transfer between them, and `recover` was told that no node was lost.

| That cell's five disks | `recover verify` |
|---|---|
| Rolled back, and rebooted | Named the torn transfer, and kept the cluster shut |
| Rolled back, with no reboot | The same |
| Copies of the old files, in the payee's cell | The same |
| Four rolled back, one sound, all rebooted | Opened, with the transfer whole |
