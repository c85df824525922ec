# Bug 237: a half-written file made a restore refuse a follower's place

**Status.** Fixed. No release had it.

**How it showed.** By reading. In a directory a file is written as `NAME#1`, synced, and renamed, and the store's library lists no such name.
A node that was killed during the sync left one, so the failed backup deleted its claim but could not remove its folder. A follower that was killed while it synced its claim
left a folder that looked empty too. Either was the newest, and seemed to have lost its manifest, so `restore` refused without `--at`, just after the kind of disaster that `--follow` is for.

**Fix.** A backup that gives up its folder removes such files too, and a half-written claim of a follower counts as one.

**Cost.** None.

**Test.** `a_file_that_a_killed_process_was_writing_hides_no_backup`, which plants the files, and failed first in both ways.

## Found beside it

A restore had come to compare checksums before it waited out `BLANK_FOR`. A replica that had missed the shutting could then answer with a blank range's checksum, and a sound restore of a small backup
would fail as a mismatch. The wait comes first again. This was only read, and never seen, so it has no test.
