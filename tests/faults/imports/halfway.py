"""Catching an import halfway, although no client is shown how far it has got."""

import json
import signal
import subprocess
import tempfile
import time
from pathlib import Path

from lab import BINARY, Lab, transfer, undecided, until

ONE = "--nodes", 1, "--zones", 1, "--memory-mib", 256


def said(done: subprocess.CompletedProcess[str]) -> str:
    return " ".join((done.stdout + done.stderr).split())


def has_frozen_twice(lab: Lab) -> bool:
    """By the action log. What an export has before its first freeze is in by then."""
    status, page = lab.call("/v1/actions?limit=10")
    return status == 200 and sum("freeze" in json.dumps(it) for it in page["actions"]) >= 2


def import_a_little(lab: Lab, importer: subprocess.Popen[bytes]) -> bool:
    """Returns whether the first thousands of accounts have arrived, by a backup. The importer is paused meanwhile, so
    that it cannot finish unseen."""
    importer.send_signal(signal.SIGCONT)
    time.sleep(0.3)
    importer.send_signal(signal.SIGSTOP)
    if "import" not in lab.call("/v1/accounts/102", node=6)[1].get("detail", ""):
        return False
    with tempfile.TemporaryDirectory(dir=lab.dir) as place:
        done = lab.cli("backup", "--json", "--to", place)
    return not done.returncode and json.loads(done.stdout)["items"] > 3000


def long_export(old: Lab) -> str:
    """Fills the books, and returns the path of their export. Account 2 gets 100 near its start, and 7 at its end."""
    old.open([1], allow_negative=True)
    old.open([2, 4])
    old.ok("/v1/transfers", transfer("fund", 1, 2, 100))
    # These go in one at a time, so the import takes a while.
    for number in range(400):
        old.ok(f"/v1/accounts/4/{'unfreeze' if number % 2 else 'freeze'}", {"id": f"change-{number}"})
    old.ok("/v1/transfers/batch", {"transfers": [transfer(f"t{n}", 1, 4, 1) for n in range(2000)]})
    old.ok("/v1/transfers", transfer("last", 1, 2, 7, reference="order-17"))
    Path(path := f"{old.dir}/export").write_text(old.cli("export").stdout)
    return path


def import_and_kill(new: Lab, export: str, finishes: bool) -> None:
    """Kills the import of a long export once its first transfer is in, unless it `finishes`."""
    with subprocess.Popen(
        [BINARY, "import", "--dir", new.dir, export], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
    ) as it:
        try:
            it.wait() if finishes else until(lambda: has_frozen_twice(new), 60)
        finally:
            it.kill()
    if not until(lambda: new.call("/v1/accounts/2")[0] == (200 if finishes else 503), 10):
        undecided("the import did not end where it should")
