# Bug 18: a directory that went back in time used a range id again

Found by: the audit of 4ba760e.

## How it showed

After "Go on from the survivors", the next split got the id of a living range. Nodes that had lost
nothing panicked on that entry, at every start.

## Cause

Ids came only from a counter in the directory's own range, which went back with that range.

## Fix

A directory leader reserves no id below the time at which it began, in microseconds, and hands out
none below the highest that it has heard of. The counter stays, for clocks that lie. An id can now
come twice only if the directory forgets it, the clocks go back past it, and no range reports it or a
higher one.

## Test

`a_directory_that_has_forgotten_its_rows_uses_no_id_twice`, in the directory's scenarios, and
`a_directory_that_went_back_uses_no_range_id_twice`, in the simulator.

## Cost

Every range but the first two has an id of 16 digits, which takes 8 bytes in a message where it took
one or two.

## Attempts to break it

Ids of 16 digits are below 2⁵³ until the year 2255. They passed through JSON and the command line on real nodes. The console and the Go suite were
only read, and keep them exact. A clock that goes back was not run: the stored counter covers it.
