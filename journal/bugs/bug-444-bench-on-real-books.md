# Bug 444: `bench` moved customers' money

Found by: a tester who followed the runbook, and then ran `tallydb bench` in the same shell.

## How it showed

With `TALLYDB_ADDRESS` and an admin's token in the environment, `bench` paid among accounts 1 to 100,000, whoever owned them. It funded the empty ones from mints of its own, and ended with `verified`.

## Cause

Its only guard was that it had no default address. The runbook has operators export one.

## Options

| Option | Why not |
|---|---|
| A flag or a prompt that confirms | It gets pasted along with the command |
| Accounts far from any that people pick | Made-up money would still be in the books and the feed for good, and the standard mix would change |
| Take books with no accounts for blank | They may hold users' keys, and a tenant sees only its own span |
| Take the mints for the marker | Books that this bug has hit already have mints |
| A user's key as the marker | Books with users' keys cannot be exported |
| An account in a currency of its own | Every audit would list that currency |

## Fix

By address, `bench` asks what a restore asks: whether anything was ever written to any range. Only an admin may ask. If nothing was, it opens the marker, an empty account with a fixed id and name, before it writes anything else.
Runs that start at once all open the same account, and one that finds the books written looks for the marker again. Looking once was not enough: seven of twenty runs of the test failed, presumably since a range counts as written before the commit shows. So it waits up to 15 s while the books have no account. A tenant's names lie in a namespace of their own, so a tenant cannot forge it.

Four more ways to real books were closed:

- **A cluster that was tried out and then put to use.** The marker's metadata says how many accounts are the benchmark's. A run takes others only if none of them exists.
- **A list of addresses that spans two clusters.** Each client keeps to the first that it reaches, and `bench` has many clients. Each must now show the name of the cluster that was claimed.
- **A load machine with other addresses than the host's.** The same check covers it.
- **A lab that is down, whose ports another cluster has taken.** `bench --dir` treats a cluster of another name as one given by address. `lab show`, which the console's buttons run, refuses it.

`lab chaos`, the drills and the demo take no address, and start their lab themselves.

## Tests

`crates/tallydb/tests/bench/real_books.rs`.

## Cost

A cluster that an earlier release's `bench` loaded has no marker, and is refused by address. So is a second replay of a trace that opened accounts beyond its header's.
A marked cluster has one more account. A lab gets no marker, so the standard mix is as it was.

Somebody who may open accounts, and is no tenant, can forge the marker on purpose. They could move the money anyway.
