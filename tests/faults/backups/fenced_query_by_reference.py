"""A cluster is fenced. Does it answer a query, as of before the seal, for the references of a card scheme's file?

One of them is that of a hold that is still open. With --control that hold has been captured.
"""

import subprocess

from lab import Lab, broken, holds, transfer, undecided
from steps import CONTROL, must

QUERY = "SELECT id FROM transfers WHERE reference IN ('order-1', 'order-2') AND status = 'committed' ORDER BY id"

with Lab("--nodes", 1, "--zones", 1, "--memory-mib", 512) as lab:
    lab.open([1, 2], allow_negative=True)
    lab.ok("/v1/transfers", transfer("sale", 1, 2, 500, reference="order-1"))
    lab.ok("/v1/holds", transfer("card", 1, 2, 100, reference="order-2", expires_in_ms=3_600_000))
    if CONTROL:
        lab.ok("/v1/accounts/1/holds/card/capture", {})
    at = lab.ok("/v1/accounts/1")["timestamp"]
    command = [
        "psql",
        "-XAtq",
        f"postgresql://auditor@{lab.node(1)['pg']}/tallydb",
        "-c",
        f"SET tallydb.as_of = '{at}'",
        "-c",
        QUERY,
    ]
    before = subprocess.run(command, capture_output=True, text=True, timeout=100)
    if "sale" not in before.stdout:
        undecided(f"before the fence: {before.stderr}")
    must(lab, "backup", "--to", f"{lab.dir}/backups", "--final")
    after = subprocess.run(command, capture_output=True, text=True, timeout=100)
if after.stdout != before.stdout:
    broken(f"as of {at} it gave {before.stdout.split()} before the fence, and now: {after.stderr.strip()[:170]}")
holds(f"it gives {after.stdout.split()}, as before the fence")
