# Bug 217: a rollback that had been noticed passed at the second try

Found by: reading [boot tokens](../boot-tokens.md), and shown on real processes. No release had tokens.

## How it showed

Two nodes of three committed while the third was down. Both volumes were rolled back to just before that, with no reboot, and the cluster refused, as it should. The same images were then put back once more,
as an operator might when a restore seems to have failed. This time all three served, and two balances were wrong.

## Cause

The start that found the log behind its token gave the store a new id, and wrote that store's token over the proof. To the next start the token was another store's, which proves nothing. So the images counted as rebooted, and the whole
looked like a blackout. An empty disk or a copy of the files, tried in between, erased the proof in the same way.

## Fix

A token passes on the id and the count of the last earlier store that a leader vouched for in this boot. A log of that store with a lower count is known to have forgotten. The server now reads the token for a copy too, in order to pass it on.

Stores that no leader vouched for do not displace that one, however many are tried. The good disk has reached the count, and so comes back as after a reboot, as it did before.

## Tried on paper

*Condemning any log of the token's lineage with a lower count* would also catch an image from an earlier boot. But an old image that was tried for a while counts on, and would then condemn the good disk. And the copies of
one `tallydb dev` directory share a lineage, and may take turns at one path. So an image from an earlier boot still counts as rebooted, and `docs/promises.md` now says that the reboot is counted from the image.

## Test

`a_majority_that_is_rolled_back_again_with_no_reboot_still_refuses` fails without the fix.

## What remains

Only one earlier store is remembered. An image from before two stores that leaders vouched for, all in one boot, counts as rebooted unless a peer can show otherwise. That is within the fault model for any minority. [Bug 437](bug-437-image-from-before-an-emptied-disk.md) narrowed this.

## Attempts to break it

On five real processes, three that alone had some commits were rolled back to the same images five times, with no reboot. In between they ran on empty directories, on copies of the files, and through 40 starts that were killed within 0.3 s.
All five refused each time. With the good disks back, they served every commit.
