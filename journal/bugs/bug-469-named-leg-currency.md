# Bug 469: a leg that named a euro account, with no currency, was declined for good

Found by: a tester who built a wallet from the manual (a model).

## How it showed

`{"name": "alice/eur", "amount": 500}` was taken for dollars, and declined as `currency_mismatch`. That used up the id, so the corrected transfer was an `id_conflict`.

## Cause

A leg's currency is USD by default, and the look-up of a name gave only the account's number.

## Options

| | |
|---|---|
| Give the leg its account's currency | A program that means cents, and names two euro accounts by mistake, would move euros. Python and Java also send `USD` for a leg that gives none, so they would gain nothing |
| **Refuse the leg as `invalid`** | Chosen. Nothing is recorded, as for a name that no account has, and the error says which currency to give |

## Fix

The gateway remembers a name's currency beside its number, and compares each named leg with that. A leg by number is declined as before, since nothing is looked up for it.

## Cost

The first leg with a name costs its node one more read, from any replica. A name in the cache takes 16 bytes more. The retry of a transfer that an earlier release declined for this is now `invalid`, and a look-up still finds the decline.

## Test

`tests/faults/ledger/named_leg_currency.py`.
