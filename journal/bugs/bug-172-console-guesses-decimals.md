# Bug 172: the console guessed a currency's decimals

Found by: a tester, on real processes.

## How it showed

A balance of 12,345 minor units showed as 123.45 in dollars, but as 12,345 in forints, which also have two decimals. Nothing said which unit was meant.
One account in `USDC` made the audit show only "Invalid currency code".

## Cause

The page asked the browser how it displays the currency. That is a habit, not the minor unit, and the browser refuses a code that is not three letters long.

## Fix

The console shows minor units, and says so, as the ledger does not know a currency's decimals. The command line and SQL have always shown those.

## Test

"a statement and an audit show any currency in minor units", in `crates/io/server/console/test/console.test.js`. The test before it now expects the same digits without a decimal point.

## Cost

Dollars show as cents.

## Considered and rejected

A table of ISO 4217's exponents. It would still guess for other codes, and for an application that counts in smaller units.

## Attempts to break it

In Chromium, the statements of seven currencies, `HUF` and `USDC` among them, each show 12,345 as minor units, and the audit lists all seven.
The new test failed on both programs, since its legs named no currency; with that mended it passes with the fix and fails without it. The changed older test is as strict: it expects the same digits, now anchored, and the currency, and it fails on the old program.
