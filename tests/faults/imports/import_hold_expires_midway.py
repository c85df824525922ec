"""A cluster's own export must import whole, though one of its holds runs out while the import is under way.

A hold is partly captured. Its payer is later frozen and unfrozen. The hold is in force when the import begins, and
runs out before the import has reached it. There is no fault.
--control leaves out the freeze.
"""

import time

from lab import Lab, broken, holds, transfer, undecided
from steps import CONTROL

LIFE_SECONDS, EARLIER_LINES = 10, 600
FLAGS = "--nodes", 3, "--zones", 3, "--memory-mib", 256

with Lab(*FLAGS) as old, Lab(*FLAGS) as new:
    old.open([1], allow_negative=True)
    old.open([2, 3])
    old.ok("/v1/transfers", transfer("top-up", 1, 2, 500))
    for number in range(EARLIER_LINES):  # These stand for a long history: each waits for the one before.
        old.ok("/v1/accounts/2/metadata", {"id": f"note-{number}", "metadata": number})
    hold = old.ok("/v1/holds", transfer("order", 2, 3, 100, expires_in_ms=LIFE_SECONDS * 1000))
    old.ok("/v1/accounts/2/holds/order/capture", {"id": "parcel", "amount": 60, "final": False})
    for change in () if CONTROL else ("freeze", "unfreeze"):
        old.ok(f"/v1/accounts/2/{change}", {"id": change})
    if (exported := old.cli("export")).returncode:
        undecided(exported.stderr)
    with open(path := f"{old.dir}/ledger.jsonl", "w") as file:
        file.write(exported.stdout)

    if (wait := int(hold["expires_at"]) / 1e9 - 3 - time.time()) < 0:
        undecided("the hold ran out too soon")
    time.sleep(wait)
    runs = [new.cli("import", path) for _ in range(2)]
    balances = [lab.ok("/v1/accounts/3")["balance"] for lab in (old, new)]
    if runs[-1].returncode or balances[0] != balances[1]:
        codes, said = [run.returncode for run in runs], runs[-1].stderr.strip()[-200:]
        broken(f"two imports exit with {codes}, and the payee has {balances[1]} of {balances[0]}: {said}")
    holds("the capture was imported")
