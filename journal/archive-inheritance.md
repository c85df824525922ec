# A recovered cluster inherits files, and moves none

## The problem

A cluster that went back to older disks had forgotten files that it had published. It moved those to `strays/`, so that other programs would not count a slice twice ([bug 37](bugs/bug-37-slice-published-twice.md)). A copy
of the cluster looks the same to itself, and so moved its original's files ([bug 130](bugs/bug-130-shared-archive.md)). The mends had grown to a claim on the folder, a log entry, a question to the other ranges, and a way to put files back.

Now a cluster that goes back gets a new name. But its engines have evicted history whose only copy is in the old name's folder, and that folder may have later files too, or still be growing.

## The design

- **Which files are inherited is decided by a frontier, not by a list.** Each range's state already says how far each position is archived. The plan gathers those, for the parent and every earlier ancestor (`storage/src/inheritance.rs`).
  So a plan stays small, and `recover` needs no access to the archive. Staged files are dropped, and their slices uploaded again.
- **The survivors write two lists in the new folder** (`archive/src/inheritance.rs`). The ancestors' names tell any node, even one that began empty, where else to look. The list of files is for other programs and backups.
  No file is added below an ancestor's frontier, so every survivor writes the same, at any later time.
- **A survey only stops.** A file beyond the frontier is of another history under the same name, and no rule can say whose is real.

The survey used to ignore files from before the cluster began. It no longer does, since that is what now keeps a cluster out of the folder of an earlier namesake.

## Options

None of these was built.

| | Why not |
|---|---|
| Copy the inherited files into the new folder | Other programs would need no list. But each rehearsal would copy all history within an object store, and nodes would still have to read the old folder until that had finished |
| Name each file's folder in the engine's catalog | It changes the engine's stored format, and tells other programs nothing |
| Put the ancestors in each node's settings | One more thing to get right on every node during a recovery, and on every node that joins later |
| Have each leaseholder list its own range's files | Most old files span several of today's ranges, so every reader would have to filter rows by range |

## Half a file

A range archives a file and then splits. One half's only survivor has missed both, and the other half names the file. The first half archives its part again, so other programs would count that twice. The list therefore names a copy with only
the other half's rows.

That was not enough. I expected the database to be safe, since a file counts only within the engine's partitions that list it. But a snapshot lists all of a range's files for its whole span. So after the halves had merged, and a replica had been
copied and had evicted, a payment that the recovery had lost was back in statements and the feed, though in no balance. `a_payment_that_one_half_has_lost_does_not_come_back_from_the_file_of_the_other` failed so.

Cutting the file's span in the catalog would have meant rewriting indexes of ids, and would have stopped repairs. Calling such a recovery torn would have cost a full restore. Instead the two ranges never merge. That is decided by timestamps alone: one range may have lost
what came after some moment, and the other inherits files beyond it. With an age of days, it takes survivors that were days behind. Halves that have the same history in two files do merge, and are read rightly.

## Checks

200 random recoveries ran with history archived after 0.3 s. In the 188 that opened, the inherited and the new files together had just the entries of every account's statement. On real nodes, a cluster was recovered twice from one
disk of three, gave the same answers from its ancestors' files, and was backed up and restored. DuckDB, with the guide's SQL, agreed with a recovered cluster's own SQL. None of this was run on S3.

## Cost

- Other programs must be changed after a recovery. One that reads only the new `history/` misses the inherited slices.
- The first read of an inherited file asks the store up to two more times for each folder that it tries.
- An inherited file is never repaired, and in a recovered cluster neither is a missing one.
- Every survivor lists the ancestors' folders, unless another has finished first. That was not measured on a large archive.
- A clone that starts before its original has published anything more is not noticed by a survey, and both can then publish one slice. That needs a majority of volumes cloned block by block, which is outside the fault model.
