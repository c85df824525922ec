# Bug 370: an imported sweep drew on credit

Found by: a tester of everyday use (a model). 05fafd51 had it.

## How it showed

An account had 30, and a credit limit. A line with `up_to` and legs of 100 was imported, and moved 100.

## Cause

A line's legs are what the sweep moved, so it is sent as a plain transfer. Somebody who writes a file may mean them as the most to move.

## Fix

Before a sequence that has such lines, the import reads their payers, and stops at a line that would leave less than nothing available. Its id stays free.

Sending it as a sweep would have moved 30, which the line does not say, and used up the id. Sweeps also go one at a time.

## Test

`a_sweep_draws_on_no_credit`, which failed without the fix.

## Cost

One read for each sequence that has a sweep. That was not measured.
