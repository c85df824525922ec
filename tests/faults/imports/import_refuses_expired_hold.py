"""An export whose hold has run out since an earlier import must be refused before anything is written.

A hold is exported and imported. It is then captured in time in the old cluster. Once its life would have been over, the
whole ledger is exported again, with the hold and its capture in one file. The advised way must bring the capture.
--control leaves out the first import, and the export must then be taken.
"""

import time
from pathlib import Path
from typing import NoReturn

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


def require_capture(lab: Lab, path: str) -> NoReturn:
    run = lab.cli("import", path)
    if run.returncode or lab.ok("/v1/accounts/2")["balance"] != "105":
        broken(f"an empty cluster does not get the capture: {run.stderr[-200:]}")
    holds("an empty cluster gets the capture, and no other was written to")


with Lab(*FLAGS) as old, Lab(*FLAGS) as new:
    old.open([1, 2], allow_negative=True)
    old.ok("/v1/holds", transfer("order", 1, 2, 100, expires_in_ms=LIFE_SECONDS * 1000))
    if not CONTROL:
        must(new, "import", export(old))
    old.ok("/v1/transfers", transfer("fee", 1, 2, 5))
    old.ok("/v1/accounts/1/holds/order/capture", {})
    time.sleep(LIFE_SECONDS + 2)
    last, before = export(old), Path(export(new)).read_text()
    if CONTROL:
        require_capture(new, last)
    for _ in range(2):
        run = new.cli("import", last)
        if Path(export(new)).read_text() != before:
            broken(f"the import exits with {run.returncode}, and has changed the books")
        if run.returncode != 2 or "one whole export into an empty cluster" not in run.stderr:
            broken(f"the import exits with {run.returncode}, and gives no advice: {run.stderr[-200:]}")
    with Lab(*FLAGS) as empty:
        require_capture(empty, last)
