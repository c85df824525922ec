"""An import is half done when a recovery loses the row that shuts clients out, and keeps the accounts that had arrived.
The retry of a transfer that the old cluster declined must still move no money.

--control loses no node.
"""

import signal
import subprocess
import time
from pathlib import Path

from cells import Cells
from halfway import import_a_little
from lab import BINARY, Lab, broken, holds, transfer, undecided, until
from steps import CONTROL, must

DECLINED = "/v1/transfers", transfer("declined", 101, 102, 50)

with Lab("--nodes", 1, "--zones", 1, "--memory-mib", 512) as old, Cells(256) as new:
    old.open([101], allow_negative=True)
    if old.call(*DECLINED)[0] != 422:
        undecided("the old cluster did not decline the transfer")
    # An imported transfer also writes a tally, near the import's row, so a recovery that had kept any would stay shut.
    old.open(range(102, 60_000))
    Path(export := f"{old.dir}/export").write_text(old.cli("export").stdout)

    # The accounts lie in one cell. The import's row lies in the other, whose two survivors miss it.
    new.arrange({100: new.there, 100_000: new.here})
    time.sleep(3)
    behind, lost = sorted(new.here)[:2], sorted(new.here)[2:]
    if not CONTROL:
        new.signal(signal.SIGKILL, *behind)
    with subprocess.Popen([BINARY, "import", "--dir", new.dir, export], stderr=subprocess.DEVNULL) as importer:
        try:
            if not until(lambda: import_a_little(new, importer), 120) or importer.poll() is not None:
                undecided("the import was not caught under way")
        finally:
            importer.kill()
    if not CONTROL:
        time.sleep(3)
        must(new, "lab recover", "--lost", ",".join(map(str, lost)))
        if "has lost the first write" not in (verified := new.cli("recover verify")).stdout:
            broken(f"`recover verify` says: {verified.stdout}{verified.stderr}")
    for _ in range(5):
        status, reply = new.call(*DECLINED, node=min(new.there))
        if status == 200:
            broken("a transfer that the old cluster had declined was paid")
    if "import" not in reply.get("detail", ""):
        undecided(f"the retry was answered with {status}: {reply}")
    if not CONTROL and '"kind":"end"' not in new.cli("export").stdout[-200:].replace(" ", ""):
        broken("the books give no export, which is the only way to move them")
    holds("clients are still shut out")
