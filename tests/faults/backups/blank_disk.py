"""Bug 1240 on three nodes. Node 3 is down while a backup is restored, and is later the only disk left.
The recovery must not say that nothing is lost from before a moment, and then lack a payment from before it.

--control kills node 3 after the restore.
"""

import json
import tempfile
import time

from lab import Lab, broken, holds, transfer, undecided
from standbys import ONE
from steps import CONTROL, must

with tempfile.TemporaryDirectory() as top:
    with Lab(*ONE) as old:
        old.open([1, 2], allow_negative=True)
        paid = int(old.ok("/v1/transfers", transfer("first", 1, 2, 7))["timestamp"])
        must(old, "backup", "--to", f"{top}/backups")
    with Lab("--nodes", 3, "--zones", 3, "--memory-mib", 256) as lab:
        lab.ok("/v1/audits", {})
        time.sleep(2)
        if not CONTROL:
            must(lab, "lab kill", 3)
        must(lab, "restore", "--from", f"{top}/backups")
        lab.ok("/v1/accounts/2")
        time.sleep(2)
        lab.signal(9, *(id for id in (1, 2, 3) if lab.alive(id)))
        name = lab.info["cluster"]
        if (done := lab.cli("lab recover", "--lost", "1,2")).returncode:
            (holds if lab.info["cluster"] == name else undecided)(f"it did not open: {done.stderr[-200:]}")
        intact = int(json.loads(lab.cli("recover verify", "--json").stdout)["intact_through"])
        status, _ = lab.call("/v1/accounts/1/transfers/first")
        if status == 404 and paid <= intact:
            broken(
                f"the cluster is open, and said to be intact through {intact}. It lacks the payment of "
                f"{paid}, and all accounts"
            )
        (holds if status in (200, 404) else undecided)(f"the look-up gives {status}")
