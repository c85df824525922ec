# Import

**Decision.** `tallydb import` replays the feed's lines as ordinary, idempotent writes. It checks the whole file first, keeps no state, and never lets a plain transfer be declined.

**Status.** In use. Other books now come only as [a sealed export](sealed-export.md), for which the cluster keeps one row.

## The problem

A ledger could come in only as a backup of this format, or through a program of the user's own. Such a program has to choose between atomic batches, which share timestamps, and ordered ones at 52 a second.

## Why not load the rows, as a restore does

That would keep the old timestamps. But it needs an empty cluster, and a second implementation of every rule of the ledger, in the command. So commits get new timestamps, and the old one becomes the business date.

## A decline is a loss

An id keeps its first outcome for good. If a file lacked one opening, every transfer to that account would be declined, and mending the file would not help. A [sequence](ordered-batches.md) leaves nothing when it would be
declined. So the command sends even a single transfer as a sequence, and stops at the line. Holds, captures, reversals and forced transfers cannot go that way, and one of those can still use up its id.

For the same reason, a bad line is not skipped: later lines may need its money.

## Order

One line after another would be about fifty holds a second. So lines are scheduled in rounds, by the accounts that they use. Plain transfers all keep their order. Captures that pay one account do not wait for each other, since
in a card ledger every capture pays the same settlement account.

## Holds that have expired

An expiry is no line in the feed. A hold that expired last year must not keep money from the lines after it, yet one that was captured must last until its capture is sent, perhaps after an interruption. The first pass
finds each hold's last line. Until then the hold lasts 30 days, and that line gives it what is left of its real life.
Retries are [told the old expiry](bugs/bug-376-import-retry-false-expiry.md), and [nothing revives a hold](bugs/bug-378-hold-expires-between-imports.md) that has run out between two files.

We first let all holds on one account go side by side, since each had succeeded. The first test showed the mistake: a hold may use the money of one that has expired.
