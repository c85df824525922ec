# Bug 435: a test of the archive could wait for ever for its outage to show

Found by: a fixer (a model), on a busy machine. The fault was the test's, and the nodes answered rightly.

## How it showed

`only_the_old_part_of_a_tags_list_needs_the_archive_and_no_name_does` failed in 3 of 65 runs, with eight or ten at a time. It takes the archive away again and again until a question fails, and none did.

## Cause

In the run that was looked into, the history had been evicted, and the leaseholder had read the archive 148 times without a failure. One read had come while the archive was there, and so had put the file's pages into the node's cache.
Every later question was answered from that. Which request made that read is not known. My first guess was that a small run never becomes due for eviction, and the node's count of reads ruled that out.

## Fix

If a read of the archive has succeeded, the test restarts the nodes during the outage, and asks again. `archived_history_gives_the_same_answers_or_says_what_is_wrong` had the same loop, and now shares this one.

## Test

It then passed 96 runs of 96, eight at a time.

## Cost

Such a run takes one more restart.
