"""A cluster's books are imported into a new one. A client then sends a request again, unchanged, that the old cluster
had committed.

    unfreeze     an unfreeze of an open account, which was frozen later
    freeze       a freeze of a frozen account, which was unfrozen later
    capture      a final capture
    adjustment   a hold's new expiry

It must get its first status, and change nothing. A plain feed is tried first, and must be refused with nothing written.
--control moves the books with a backup.
"""

import sys
from pathlib import Path

from lab import Lab, broken, holds, transfer, undecided
from steps import CONTROL

HOLD = "/v1/holds", transfer("h", 1, 2, 100, expires_in_ms=10**9)
FREEZE, UNFREEZE = ("/v1/accounts/2/freeze", {"id": "fraud"}), ("/v1/accounts/2/unfreeze", {"id": "checked"})
EARLIER, RETRIED, LATER = {
    "unfreeze": ([], UNFREEZE, [FREEZE]),
    "freeze": ([FREEZE], (FREEZE[0], {"id": "fraud-too"}), [UNFREEZE]),
    "capture": ([HOLD], ("/v1/accounts/1/holds/h/capture", {"amount": 60}), []),
    "adjustment": ([HOLD], ("/v1/accounts/1/holds/h/adjust", {"id": "longer", "expires_in_ms": 2 * 10**9}), []),
}[sys.argv[1]]
ONE_NODE = "--nodes", 1, "--zones", 1, "--memory-mib", 256

with Lab(*ONE_NODE) as old, Lab(*ONE_NODE) as new:
    old.open([1, 2], allow_negative=True)
    for request in *EARLIER, RETRIED, *LATER:
        old.ok(*request)
    place = f"{old.dir}/books"
    if CONTROL:
        old.cli("backup", "--to", place)
        done = new.cli("restore", "--from", place)
    else:
        Path(place).write_text(old.cli("feed", "--once").stdout)
        if new.cli("import", place).returncode != 2 or new.cli("feed", "--once").stdout:
            broken("a plain feed was imported")
        Path(place).write_text(old.cli("export").stdout)
        done = new.cli("import", place)
    if done.returncode:
        undecided(done.stderr[-300:])
    expected, got = [
        ((it := lab.call(*RETRIED)[1]).get("code") or it["status"], lab.ok("/v1/accounts/2")["state"])
        for lab in (old, new)
    ]
    if got != expected:
        broken(f"the retry's answer and the account's state are {expected} in the old cluster, and {got} in the new")
    holds(f"both clusters give {got}")
