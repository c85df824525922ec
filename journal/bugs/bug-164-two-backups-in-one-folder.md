# Bug 164: a backup that had succeeded was deleted by one that started with it

Found by: a tester, on real processes.

## How it showed

A full backup and an incremental one were started at the same instant, as a nightly and an hourly job are. In about one round in a hundred, one exited with 0,
and the other said "the backup is damaged". Afterwards neither was there. No fault was needed.

## Cause

A backup's folder is named after a reading of the cluster's clock, and a leaseholder gives one reading to all the requests that one round confirms. Both jobs wrote the same files.
The one whose part had been overwritten failed to read it back, and discarded the folder.

## Fix

A job claims its folder first. It writes an empty file with a random name, lists the folder, and goes on only if that file is alone. Otherwise it tries a moment that is up to
a millisecond later. The claim is deleted once the manifest is there. That needs no conditional write, which not every store has.

## Test

`of_two_backups_with_one_timestamp_only_the_first_gets_the_folder` tests the claim. Only chance gives two real jobs one timestamp, so no test of the project stages that.

## Cost

One more write, listing and deletion for each backup. So a backup's credentials must allow listing, and should allow deleting, or the empty file stays.
If both jobs give way, a directory keeps an empty folder, which is never restored.

## Attempts to break it

On 1a8bb59b, the first case passed 189 rounds. Of 600 jobs that started nine or twelve at a time under load, 58 were killed at about their claims, and all the others saved whole backups.
The claims and empty folders that were left did not disturb later layers, pruning or restores. Without the fix, 7 of 36 such jobs failed.

That commit broke where a job discards its folder, as a healthy full backup does while it finds out how far back the nodes keep users' keys. Discarding deleted other jobs' claims too,
so 7 of about 1,200 jobs failed with "No such file or directory". It also deleted the job's own claim before the folder. With deletions delayed by 3 s and new folders by 0.3 s,
a second job saved its backup in between and exited with 0, and the first then removed it: 5 times in 110 jobs, and never in 50 when no job discarded.

Now a job that gives up deletes only files that are no claims, then its own claim, and then the folder if that is empty. A claim that finds its folder gone tries another moment.
Test: `a_backup_that_gives_up_leaves_the_claim_of_another`.

With that change, 384 jobs that started twelve at a time, on a cluster older than its retention, all saved whole backups, and eight restores had the right balance. They left 22 empty folders.
With the same delays as above, all 80 jobs succeeded, and no backup was lost.
