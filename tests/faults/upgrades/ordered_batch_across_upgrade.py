"""05fafd51 goes on after an ordered batch's item whose name is unknown, and commits the rest.

After the upgrade the unchanged batch must still get those commits. With --control the name is known.
"""

import lab as labs
from lab import Lab, broken, holds, transfer, undecided
from steps import CONTROL, must, old_binary

LEGS = [{"account": 1, "amount": -5}, {"name": "alice" if CONTROL else "alcie", "amount": 5}]
BATCH = {"mode": "ordered", "transfers": [{"id": "first", "legs": LEGS}, transfer("second", 1, 2, 100)]}

new, labs.BINARY = labs.BINARY, old_binary("05fafd51", "TALLYDB_PREVIOUS")
with Lab("--nodes", 1, "--memory-mib", 256) as lab:
    lab.open([1, 2], allow_negative=True)
    lab.ok("/v1/accounts", {"id": 3, "name": "alice"})
    first = lab.ok("/v1/transfers/batch", BATCH)["results"][1]
    if first.get("status") != "committed":
        undecided(first)
    must(lab, "lab down")
    labs.BINARY = new
    must(lab, "lab up")
    again = lab.ok("/v1/transfers/batch", BATCH)["results"][1]
    if again != first:
        broken(f"the payee has {lab.ok('/v1/accounts/2')['balance']}, and the retry of that payment gets {again}")
    holds("the retry gets its first outcome")
