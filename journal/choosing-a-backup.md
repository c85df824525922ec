# Choosing a backup, and opening books that may lack something

## The problem

A place can have backups of several histories, and four functions ordered them by the clock. Bugs 372, 373 and 702 each gave one of them an exception, and testers then showed 703, 890 and 1011.
A promotion served a planned switch and a disaster alike: it opened for good, and only then said which it had been. Bugs 700, 892, 898 and 1012 came from that. None of the options below was timed. They were weighed by reading.

## Containment

A backup is saved, or chosen by default, only if it contains every other in its place (`crates/io/backup/src/lineage.rs` and `catalog.rs`). The manifests of format 10 on have all that this needs: the cluster, its gaps, and the last write.

| A contains B if | Why |
|---|---|
| B is empty | A new cluster may be backed up before it is restored |
| They are of one cluster, and A reaches B's last write | History only grows |
| A descends from B's cluster, and B's last write is no later than their gap's start | The two agree up to there |
| B is a salvage of A's descendant, and A reaches its last write | A cluster that never opened has nothing of its own |
| A contains a layer on a backup that contains B | That layer was saved only because the checksums agreed |

The first design had only the first three rows. A gap begins where a recovery can no longer be sure, which may be long before the last write that it kept.
So it would have called a place forked in which a moved cluster had gone on with layers, and places of the last release can be like that. Without the fourth row, one scheduled backup of a shut copy would have locked the originals out of their own place.

| Rejected | Why |
|---|---|
| A check for a successor below a final backup, in the follower too | It misses a rehearsal's copy, and an old cluster that was never fenced |
| Let a parent contain a child that has written nothing yet | A fenced source could then be chosen, and called final, while its successor pays |
| Load a salvage only up to its cut | That drops the commits that bug 253's fix saved. Printing the cut is enough |
| Have each manifest name what it was compared with, so that readers need only the newest | Two writers can race, and the last release's manifests would still all have to be read |

One backup is saved though it lacks something: that of a cluster which runs on beside a descendant, in its own place. Otherwise [a rehearsal takes that place](bugs/bug-1263-rehearsal-takes-the-place.md).

It costs a read of every manifest, 64 at once, for a restore, for a promotion, and twice for a backup. `--follow` makes 17,280 a day. It pays that once an hour, and one listing for each layer.

A manifest that cannot be read cannot be compared. If it is later than the choice, or than a final backup's seal, readers refuse. If it is older, they warn, or no full backup could replace a damaged one.
Two writers that race can both save. Readers then still choose rightly or refuse, but pruning by age could delete the better backup, so a sealed cluster still adds nothing where its final backup is.

## No guess that a loss is acceptable

A promotion opens only from a final backup, or at the moment that `--at` names. A restore passes over no folder that may have been saved. Each refusal names the newest moment that can be opened, and a promotion checks those layers' files first, so that the advice works.

| Rejected | Why |
|---|---|
| A flag that demands a final backup | It would be forgotten. A store that lists late then turns a planned switch into a loss |
| A file that marks a backup as saved, where its claim cannot be deleted | The last release's backups have none, and it can be lost with the manifest |
| Pass over a folder that has only a claim | A layer whose history is all in the archive has no other file |

That rule alone would have refused a restore whenever `--follow` happened to have a layer under way. So readers wait up to 10 s for such a layer, and `--follow` marks its last one as failed when it is stopped.

What is to be sent again begins at the restored moment, or at the start of the first gap whose sending again was not over by then. A manifest lists the moments at which it was ended.
The first design took any write after the gap for that, and was [always wrong](bugs/bug-1262-unmended-loss-is-forgotten.md). It also took "final" from one manifest, though [the place can show a successor](bugs/bug-1260-final-behind-a-successor.md).

## What a standby notes

A standby that has a moment in full needs only its source's name and gaps to open. It notes them in its directory's range whenever they change, with whether the backup is final, which also answers a second promotion.
The row's versions are kept for good, so it notes no moment of an ordinary layer. The ranges' stage has that.
