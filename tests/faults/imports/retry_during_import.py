"""A client sends a transfer again that the old cluster declined, while a large export is going into the new one.
It must move no money.

--control sends it once the import has finished, as the manual asks.
"""

import signal
import subprocess
from pathlib import Path

from halfway import has_frozen_twice
from lab import BINARY, Lab, broken, holds, transfer, undecided, until
from steps import CONTROL

ONE_NODE = "--nodes", 1, "--zones", 1, "--memory-mib", 512
DECLINED = "/v1/transfers", transfer("declined", 2, 3, 50)

with Lab(*ONE_NODE) as old, Lab(*ONE_NODE) as new:
    old.open([1], allow_negative=True)
    old.open([2, 3, 4])
    if old.call(*DECLINED)[0] != 422:
        undecided("the old cluster did not decline the transfer")
    old.ok("/v1/transfers", transfer("fund", 1, 2, 100))
    # These go in one at a time, and the transfers fill the import's first window, so its records come late.
    for number in range(400):
        old.ok(f"/v1/accounts/4/{'unfreeze' if number % 2 else 'freeze'}", {"id": f"change-{number}"})
    for batch in range(9):
        old.ok("/v1/transfers/batch", {"transfers": [transfer(f"{batch}-{n}", 1, 4, 1) for n in range(2000)]})
    Path(export := f"{old.dir}/export").write_text(old.cli("export").stdout)

    with subprocess.Popen([BINARY, "import", "--dir", new.dir, export], stderr=subprocess.DEVNULL) as importer:
        try:
            if CONTROL:
                importer.wait()
            if not until(lambda: has_frozen_twice(new), 120):
                undecided("the import did not begin")
            importer.send_signal(signal.SIGSTOP)
            status, _ = new.call(*DECLINED)
        finally:
            importer.kill()
    if status == 200:
        broken("a transfer that the old cluster had declined was paid")
    if (resumed := new.cli("import", export)).returncode:
        broken(f"the import could not be finished: {resumed.stderr.strip()[-200:]}")
    if (last := new.call(*DECLINED)[0]) != 422:
        broken(f"once the import was finished, the retry was answered with {last}")
    holds(f"the retry was answered with {status}, and then declined")
