# One migration, behind one gate

**Decision.** What format 9 stored is indexed by one scan, and every request that rests on that index waits until the scan has ended. The scan reads many ranges at once, and only the time before the first upgrade.
**Status:** in use. **Prior art:** an offline index build.

## The problem

Release 0.1.0 took an id only under its payer. The [online backfill](one-id-for-each-account.md#what-format-9-stored) served writes while it ran, and filled in single accounts from their histories when a request needed them.
An account's history has no declines, and no captures that took nothing from it. So a rival could take an old decline's id ([388](bugs/bug-388-old-decline-frees-its-id.md)), and a tenant's scans lacked old captures ([419](bugs/bug-419-tenants-scans-lack-a-capture.md)).

| Option | Why not, or at what cost |
|---|---|
| Keep the online scan, and give old declines no pointers | Free of timing, but it makes bug 388 permanent |
| Let a write pass once the scan has come to its highest account | Both passes must have come there, so it saves part of the second only |
| Follow a tenant's credits to find its captures | A feed over 20,000 payments took 5 s with such look-ups, and 0.2 s without. It misses a capture with no leg in the span |
| **Wait for the whole scan** | Books of 0.1.0 take no payment meanwhile, once. The filling of single accounts is deleted |

## Which books wait

The books do not say which format began them. Ranges' states were converted in place, and a restore brings old books into a new cluster. But two facts together prove that they are newer:

- **The cluster's id is the hash of its name.** Only `init` and `recover` give such an id, and format 9 had neither. Its clusters keep the time of their founding as their id, which lacks the hash's top bit.
- **The history has no gap.** Every recovery and every restore leaves one, in formats 10 and 11 too. So `init` founded this cluster, and the books began in it.

A node has both without a leader or the archive: the id is in its store, and any replica tells a final history. It opens its gate at once, and then stores `Unneeded`, so that `status` and later backups know too.
The form of the name is no proof, since 0.1.0 allowed any name. Nor is the row's first version, which formats 10 and 11 wrote in the same way for old books.

For all other books the scan gets a bound, above all that format 9 can have stored, and newer books have next to nothing below it.

| The row of progress | The bound |
|---|---|
| Absent, and the books are blank | None. The first write stores that they need no scan. Until then nothing is written, since only blank books can be restored into |
| Absent | The clock, or the end of the last restore's gap if that is later, since a backup can be ahead of the clocks |
| Of format 10 or 11 | The row's **first** version, which those wrote as soon as the books had an account |
| Stored in a recovery's gap | The same bound again, from the first pass on ([bug 256](bugs/bug-256-recovery-loses-the-backfill.md)) |

The first design took the row's last version. But format 11 wrote the row again, at the end of its pass for declines. Books that format 10 began would then have waited for a scan of all their time under that format.

Finding the books blank and storing so are two steps, and a whole restore can come between them. So that progress is believed only if no gap of the history had ended before it.

**What newer books still pay.** The first design had no such proof, and all newer books waited. Now only those wait that came by a restore or a recovery, since a gap says nothing of how its parent began.
Their first start on this release looks at their first moments, in every range of accounts. If the archive has those and is away, or such a range has no leader, payments wait.
Letting them pass in that case was weighed. For books of 0.1.0 it would bring bug 388 back, and the look is the only way to tell the two apart.

## The scan

One node works, and stores a heartbeat with the lowest unfinished key, as before ([bug 300](bugs/bug-300-scan-never-ends.md)). It reads 32 ranges at once, so a takeover repeats at most the work in those, unless a range had failed and the others had gone on.
A list of all unfinished ranges would repeat less, but would make the row grow with the cluster.

Two passes are needed, so that a commit that debited an account gets an id there before a decline does. The first pass keeps the records that the second needs, up to 16 MiB. The second then reads nothing, unless another node has taken over.
Both read records only. A plain transfer with one debit is passed over without building it.

The feed has a pool of clients of its own, which the old gate did not cover. Both pools now have it.

## The wait

[docs/measurements/migration.md](../docs/measurements/migration.md) has the figures: about a microsecond of CPU for each plain transfer, and about 25 for each pointer, on three replicas.
The old scan took 18 s for 2 million transfers, on one busy node. It was not run beside the new one. What the side-by-side reads and the kept records gain, each by itself, was not measured.
Before the proof, books of 2fc6029d waited 0.3 s longer than after a plain restart, at a load average of 177. Where that time goes was not looked into.
