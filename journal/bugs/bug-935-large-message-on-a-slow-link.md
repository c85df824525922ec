# Bug 935: on a slow link, a library never gets a large message through

Found by: a tester of the connectors (a model).

## How it showed

On links of 1 Mbit/s, a statement's page of 640 kB was `unavailable` after 30 s, and an ordered batch of that size was `outcome_unknown`, in all five drivers.

## Cause

The stream's watchdog sees only whole messages, and allowed the same 3 s at every try.

## Fix

The requests that are taken from a silent node are allowed twice that silence at their next try, as unary calls already were. Other requests are allowed no more than before, and nor is [a node that is cut off](bug-1280-patience-doubles-at-cut-off-nodes.md).

## Cost

If the second node stops just after it has answered its probe, it is left after 6 s.

## Test

`tests/faults/clients/slow_link.py`, with `page` and with `batch`.
