"""A statement by business date is `invalid` if a balance on its way does not fit in 64 bits. None is wrapped.

With --control the amounts are small.
"""

from itertools import pairwise

from lab import Lab, transfer, undecided
from steps import CONTROL, conclude

LARGE = 1000 if CONTROL else 2**63 - 1

with Lab("--nodes", 1, "--zones", 1) as lab:
    lab.open([1, 2, 3], allow_negative=True)
    for id, payer, payee, amount, day in [
        ("a", 1, 2, LARGE, 1),
        ("b", 2, 1, LARGE, 9),
        ("c", 3, 2, 10, 2),
        ("d", 2, 3, 10, 3),
    ]:
        receipt = lab.ok("/v1/transfers", transfer(id, payer, payee, amount, effective_at=f"2020-01-0{day}"))
        if receipt["status"] != "committed":
            undecided(f"a transfer was refused: {receipt}")
    status, page = lab.call("/v1/accounts/2/entries?effective_through=2020-01-03")[:2]
    if status == 200:
        entries = [(int(entry["amount"]), int(entry["balance"])) for entry in reversed(page["entries"])]
        faults = [
            f"{old} and {amount} make {new}" for (_, old), (amount, new) in pairwise(entries) if old + amount != new
        ]
        faults += [] if len(entries) == 3 else [f"the entries are {entries}"]
    else:
        faults = [] if page.get("code") == "invalid" and not CONTROL else [f"the statement is {page}"]
    conclude(faults, "no balance was wrapped")
