"""The last export must import whole, though an earlier export had one of its holds while that was in force.

A hold is exported and imported. It is then captured in time in the old cluster. Once its life would have been over, the
whole ledger is exported again, with the hold and its capture in one file.
--control leaves out the first import.
"""

import time

from lab import Lab, broken, holds, transfer, undecided
from steps import CONTROL, must

FLAGS = "--nodes", 3, "--zones", 3, "--memory-mib", 256
LIFE_SECONDS = 8


def export(lab: Lab) -> str:
    if (done := lab.cli("export")).returncode:
        undecided(done.stderr)
    with open(path := f"{lab.dir}/ledger.jsonl", "w") as file:
        file.write(done.stdout)
    return path


with Lab(*FLAGS) as old, Lab(*FLAGS) as new:
    old.open([1, 2], allow_negative=True)
    old.ok("/v1/holds", transfer("order", 1, 2, 100, expires_in_ms=LIFE_SECONDS * 1000))
    if not CONTROL:
        must(new, "import", export(old))
    old.ok("/v1/accounts/1/holds/order/capture", {})
    time.sleep(LIFE_SECONDS + 2)
    runs = [new.cli("import", export(old)) for _ in range(2)]
    if (balance := new.ok("/v1/accounts/2")["balance"]) != "100":
        codes, said = [run.returncode for run in runs], runs[-1].stderr.strip()[-200:]
        broken(f"two imports exit with {codes}, and the payee has {balance} of 100: {said}")
    holds("the capture was imported")
