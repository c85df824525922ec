"""A later export must be refused before anything is written, whether or not a hold of the earlier one has run out.

A hold is exported and imported. It is then captured in time in the old cluster, and the whole ledger is exported again,
before and after the hold's life is over. The capture must come over by the layers of a backup, and by one export into
an empty cluster. --control leaves out the first import, and the export must then be taken.
"""

import time

from carrying import export, load
from lab import Lab, broken, holds, transfer, undecided
from steps import CONTROL, must

FLAGS = "--nodes", 3, "--zones", 3, "--memory-mib", 256
LIFE_SECONDS = 30


def require_refusal(lab: Lab, text: str, status: str) -> None:
    before = export(lab)
    code = load(lab, text)
    if code != 2 or export(lab) != before:
        broken(f"while the hold is {status}, the import exits with {code}, or has changed the books")
    if lab.ok("/v1/accounts/1/holds/order")["status"] != status:
        undecided(f"the hold is not {status}")


def require_capture(lab: Lab, way: str) -> None:
    if lab.call("/v1/accounts/2")[1].get("balance") != "105":
        broken(f"the capture does not come over by {way}")


with Lab(*FLAGS) as old, Lab(*FLAGS) as new:
    old.open([1, 2], allow_negative=True)
    hold = old.ok("/v1/holds", transfer("order", 1, 2, 100, expires_in_ms=LIFE_SECONDS * 1000))
    must(old, "backup", "--to", backups := f"{old.dir}/backups")
    if not CONTROL and load(new, export(old)):
        undecided("the first import failed")
    old.ok("/v1/transfers", transfer("fee", 1, 2, 5))
    old.ok("/v1/accounts/1/holds/order/capture", {})
    if not CONTROL:
        require_refusal(new, export(old), "held")
        time.sleep(max(0, int(hold["expires_at"]) / 1e9 + 5 - time.time()))
        require_refusal(new, export(old), "expired")
    must(old, "backup", "--to", backups, "--incremental")
    with Lab(*FLAGS) as restored:
        must(restored, "restore", "--from", backups)
        require_capture(restored, "a backup")
    with Lab(*FLAGS) as empty:
        load(target := new if CONTROL else empty, export(old))
        require_capture(target, "an export into an empty cluster")
    holds("a later export is refused, and both advised ways bring the capture")
