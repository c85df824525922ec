# Bug 192: a read of several balances missed its limit across broken links

Found by: the simulator's scenarios, after the fix of [bug 144](bug-144-earlier-try-takes-over.md) gave them other runs.

## How it showed

`a_chain` allows 50 ms for a strong read of two accounts, through a chain of broken links. Its slowest took 50.1 ms. Without that fix it was over the limit on 3 of 10 other world seeds.

## Cause

The client read the first account to get a timestamp, and only then the others. The first read waited 24 ms for intents, and the second began after that.

## Fix

It asks the first account's leaseholder only for its clock, which is confirmed by a quorum as a strong read is. Then it reads all the accounts at once (`Client::balances`).

## Test

`a_chain`, which is unchanged. Its slowest request now takes 35 to 42 ms, on each of 12 world seeds.

## Cost

A strong read of several balances sends one more request.

## Attempts to break it

In three runs on four real nodes of 64 MiB, amid splits, merges, kills and pauses, 6,602 strong reads of 2 to 402 accounts each summed to zero, and none missed a transfer that had been confirmed or read before it began.
The only errors were connections to killed nodes. Each role's token can still make such a read.
