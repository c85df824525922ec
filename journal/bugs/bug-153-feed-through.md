# Bug 153: `feed --through` in the wrong unit printed nothing, and succeeded

Found by: a tester, on real processes.

## How it showed

`tallydb feed --through` was given milliseconds. It printed nothing and exited with 0, so an export of a period was empty.

## Cause

Unlike `--after`, it was never checked against when the books began.

## Fix

It is checked, and refused with the hint about units.

## Test

`a_moment_before_the_books_began_is_invalid`.

## Cost

One more request as the command starts, which waits for the first range whatever accounts were asked for.

## Attempts to break it

Milliseconds are now refused. But the check was not retried: started while two of three real nodes were down, the command exited with 4. Before the fix it waited, and then printed its changes.
It is now retried as the pages are: `an_export_of_the_feed_that_begins_in_an_outage_waits_for_its_end`.

With that change, two exports that began while two of three real nodes were down waited for 25 s, and then printed their changes. `--once` still exits with 4 there, as it did before.
