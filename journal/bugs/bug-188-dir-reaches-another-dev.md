# Bug 188: `--dir` reached another process's books

Found by: a tester, on real processes.

## How it showed

`tallydb dev --dir A` was stopped, and `tallydb dev --dir B` started. `balance --dir A` then showed B's balance, and `transfer send --dir A` paid in B. Both exited with 0.

## Cause

A's `lab.json` outlived its process, and named the default port, which B now had.

## Fix

`dev` holds a lock on that file, and says so in it. A command that finds the lock free exits with 4.

## Test

`a_dir_leads_to_no_other_process_that_has_its_address`.

## Cost

A command that starts while `dev` restarts fails at once, and does not wait for it.

## Limits

A command that has connected already follows the address, as it does with `--address`. So does one that is given the folder of a lab that is down, though labs draw their ports at random.

## Attempts to break it

The first case now exits with 4, and so do nine kinds of command after a `kill -9`, `TALLYDB_DIR`, and a copy of a running process's `lab.json`. A second `dev` that fails on the same folder leaves the first reachable.
Of 947 reads while the process was killed and restarted six times beside another, each gave the right balance or exit 4.
