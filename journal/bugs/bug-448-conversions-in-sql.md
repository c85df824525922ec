# Bug 448: like conversions showed in SQL as dollars or euros at random

Found by: a tester who used the ledger for a wallet network (a model).

## How it showed

Of 42,600 conversions from dollars to euros, `transfers` had 30,848 as USD and 11,752 as EUR. So a sum by currency was arbitrary.

## Cause

`currency` and `amount` were the payer's. The payer is the debited account with the lowest number, and named accounts get random numbers.

## Fix

Both are null if the legs are in several currencies, in `transfers`, `tagged_transfers` and `holds`. So is a hold's `captured`, which would have no unit.
A row for each currency was the other option, but it would have doubled the rows of every join on `payer` and `id`.

A capture has its hold's payer. So one that moved only the dollars of a conversion showed as 0 yen, if the yen account had the lower number. It now shows its dollars.

With several debited accounts in one currency, `amount` is still only the payer's part, as documented. The guide now says to total money in `entries`.

## Tests

`a_conversion_has_no_one_currency_or_amount_however_its_accounts_are_numbered`, and `every_interface_tells_the_same_of_random_writes`, whose oracle had the old rule.

## Cost

None.
