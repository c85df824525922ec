# Bug 165: an idle range answered `overloaded` just after a merge

Found by: the simulator's seeds.

## How it showed

Seed 3006 with `--large-values` failed once the fixes of bugs 161 to 163 had given it another run. A closing look-up was `overloaded`, 2 ms after its range had absorbed a neighbour.

## Cause

A range takes no new work while over 1,024 entries are unapplied, and its leader looks at that once a tick. With the simulator's smallest entries, the merge data made more
than that. They were all applied before the range served again, but the verdict of the last tick still stood. With entries of the usual size a merge makes too few.

## Fix

The leader also looks when a tenure opens.

## Test

`a_range_that_has_absorbed_its_neighbour_is_not_overloaded_by_the_entries_that_it_has_applied`.

## Cost

None.

## Attempts to break it

Three real nodes merged a range of 9,900 accounts 31 times, under a light load. All 5,690 reads and transfers succeeded. Entries were of the usual size, so this shows only that the fix does no harm there.
