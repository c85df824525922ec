"""A file lacks the opening of the fee account. It is mended, and run again.

The sale pays its fee out of the merchant's money, as in docs/developers/cards.md, so the merchant is in two legs.
--control nets those into one leg.
"""

from carrying import legs, load, opening, payment
from lab import broken, holds, undecided
from steps import CONTROL, small_lab

with small_lab() as lab:
    merchant = [(200, 970)] if CONTROL else [(200, 1000), (200, -30)]
    sale = {"kind": "transfer", "id": "sale", "legs": legs((100, -1000), *merchant, (2, 30))}
    lines = [opening(1, allow_negative=True), opening(100), opening(200), payment("top-up", 1, 100, 1000), sale]
    if load(lab, lines) != 2:
        undecided("the import did not stop")
    if load(lab, [opening(2), *lines]):
        found = lab.ok("/v1/accounts/100/transfers/sale")
        broken(f"the mended file cannot be imported: the id is {found['status']} for good, as {found.get('reason')}")
    holds("the id stayed free")
