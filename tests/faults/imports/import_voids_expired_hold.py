"""After the import of an export, a retry must get the outcome that it had in the old cluster.

A hold is lowered while its payer is frozen, and then expires. A late capture and a late void are `hold_expired`.
With --control the payer is not frozen.
"""

import sys
import time

from lab import Lab, broken, holds, transfer, undecided

ONE_NODE = "--nodes", 1, "--zones", 1, "--memory-mib", 256
HOLD = "/v1/accounts/1/holds/order"
LATE: list[tuple[str, object]] = [
    (f"{HOLD}/capture", {"id": "parcel", "amount": 10, "final": False}),
    (f"{HOLD}/void", {}),
    (HOLD, None),
]


def outcomes(lab: Lab) -> list[str]:
    replies = [lab.call(*request)[1] for request in LATE]
    return [reply.get("reason") or reply["status"] for reply in replies]


with Lab(*ONE_NODE) as old, Lab(*ONE_NODE) as new:
    old.open([1, 2], allow_negative=True)
    old.ok("/v1/holds", transfer("order", 1, 2, 100, expires_in_ms=5000))
    if "--control" not in sys.argv:
        old.ok("/v1/accounts/1/freeze", {"id": "fraud"})
    old.ok(f"{HOLD}/adjust", transfer("lower", 1, 2, 50))
    time.sleep(5.1)
    expected, path = outcomes(old), f"{old.dir}/ledger.jsonl"
    with open(path, "w") as file:
        file.write(old.cli("export").stdout)
    if (done := new.cli("import", path)).returncode:
        undecided(done.stderr[-300:])
    if (got := outcomes(new)) != expected:
        broken(f"the capture, the void and the look-up get {expected} in the old cluster, and {got} in the new")
    holds(f"both clusters give {got}")
