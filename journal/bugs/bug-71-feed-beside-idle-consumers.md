# Bug 71: a consumer of the feed never got a page beside 64 idle ones

Found by: the audit of 4ba760e.

## How it showed

With 2,000 ranges, a poll of the whole feed took 0.9 s alone, and ended as `unavailable` after 25 s, every time, beside 64 idle consumers.

## Cause

A node divided its scans evenly between its consumers, however little they needed. And a window that was not finished in time was thrown away.

## Fix

Each consumer has one scan of its own, and takes more from a shared semaphore, so an idle one takes none. A `Feed` keeps its unfinished window
(as for [bug 65](bug-65-slow-archive.md)),
and the next call goes on with it.

## Test

`a_feed_goes_on_with_the_window_that_a_dropped_call_began` in `crates/testing/sim/tests/slow_feed.rs`, and
`tests/faults/crowded_feed.py`.

## Cost

The consumers together can have 224 scans under way, where they had 128.

## Attempts to break it

A window was kept only if the node's own timeout ended the poll, and found again only by `after`. So with 1,500 ranges, a consumer that hung up
after 0.28 s got no page in 79 polls, with a cursor or without. A feed is now parked however its poll ends, and a poll with no `after` looks for one
that stands at the beginning, which costs it one more call. The two consumers got their pages at the 28th and the 19th poll: `tests/faults/abandoned_polls.py`.

## Open again

`tests/faults/abandoned_polls.py` gives each poll 280 ms, over 1,500 ranges and round trips of 80 ms. On 7a2ecbab its consumer with a cursor got a page at the 44th poll, and the one without got none.
Since the fix of [bug 175](bug-175-parked-feed-outlives-restore.md), neither gets one. That was one run of each of four builds. By reading, that fix adds a round trip before the first scan of every poll,
and the check of [bug 190](bug-190-feed-in-another-history.md) adds more, which a dropped poll does not keep. Both stay, since a feed that skips changes is worse.

## Closed

[The feed is pushed](../pushed-feed.md), so a page takes a call for each node, and not for each range. Those calls outlive the poll that made them, and the next poll takes their answers.
No reading of the clock and no look-up of ranges comes before them. `tests/faults/abandoned_polls.py` now also gives polls less than one round trip. It is too slow for `make test`.

That was not quite all. A push leaves a range that has too much to the consumer's own scan, and scans still ended with their poll. So one scan at a time now outlives its poll too.
`a_consumer_that_never_waits_for_an_answer_gets_its_page_even_by_scans` failed without that.

## Broken again, and fixed

Found by: a run of all fault cases. `abandoned_polls.py` gave the consumer with no cursor no page in 79 polls of 60 ms, on 05fafd51 too.

From the beginning of the books every range may have news. A push gathers for 500 ms, and leaves its other ranges to the consumer's scans. Each poll began up to 64 of those, and threw all but one away
when it hung up. With less patience than a round trip, the consumer gained at most one range with each poll.

Now every scan outlives its poll, and the reader has one kind of scan where it had two. Only the permits end with the poll, so a parked feed starves nobody. Its scans count as its memory instead, at 1 MiB each,
and a node that is short of that gives up scans before it drops a feed. The next poll keeps as many as it gets permits for, and always one. A read that fails keeps only one, as before.

| Rejected on paper | Why |
|---|---|
| A parked feed keeps its permits | Two consumers that never come back would take all 96 for an hour |
| Count the scans as memory, and drop feeds as before | A few impatient consumers would evict each other, and lose all their progress |
| The node reads on after the consumer has hung up | The next poll would have to take the feed over from a running task |

`all_the_scans_of_a_dropped_call_count_for_the_next`, in `crates/testing/sim/tests/pushed_feed.rs`, should fail if only one scan is kept, but was not run in that way. In one run of `abandoned_polls.py` on a debug build, the four pages came at polls 2, 6, 14 and 9.

The cost is that parked feeds use more of the memory that they were already allowed. A Rust client's feed whose call was dropped can hold 64 answers of about 1 MiB, where it held one.
