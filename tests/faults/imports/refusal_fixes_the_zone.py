"""A request that is refused changes nothing. So an empty cluster must still take a backup after it has refused some.

An `app` asks to close a period, which is `forbidden`, and sends a date of 20261231, which is `invalid`.
--control sends neither.
"""

import sys

from lab import Lab, broken, holds, transfer, undecided

FLAGS = "--nodes", "1", "--zones", "1", "--memory-mib", "256", "--secure"
REFUSED = [
    (403, "/v1/periods/close", {"id": "q1", "through": "2026-03-31"}),
    (400, "/v1/transfers", transfer("a", 1, 2, 5, effective_at=20261231)),
]
with Lab(*FLAGS, "--day-zone", "Asia/Tokyo") as old:
    old.open([1], allow_negative=True)
    if (done := old.cli("backup", "--to", f"{old.dir}/backup")).returncode:
        undecided(f"backup: {done.stderr[-300:]}")
    faults = []
    for status, path, body in REFUSED:
        with Lab(*FLAGS) as new:
            if "--control" not in sys.argv and (answer := new.call(path, body, role="app"))[0] != status:
                undecided(f"{path}: {answer}")
            done = new.cli("restore", "--from", f"{old.dir}/backup")
            if done.returncode and "not empty" in done.stderr:
                faults.append(f"after a {status} of {path}, the restore says {done.stderr.strip()[:33]!r}")
            elif done.returncode:
                undecided(f"restore: {done.stderr[-300:]}")
            elif (zone := new.ok("/v1/periods")["day_zone"]) != "Asia/Tokyo":
                faults.append(f"after a {status} of {path}, the restored books have days in {zone}")
if faults:
    broken("; ".join(faults))
holds("the backup was restored, with its zone")
