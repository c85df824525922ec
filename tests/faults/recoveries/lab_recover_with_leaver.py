"""`lab recover` must return once the new cluster serves, though a node was decommissioned. With --control none was."""

import time

from lab import Lab, broken, holds, until
from steps import CONTROL, must

with Lab("--nodes", 6, "--memory-mib", 256) as lab:
    lab.open([1, 2])
    if not CONTROL:
        must(lab, "node decommission", 6)
        until(lambda: "decommissioned" in str(lab.call("/readyz", node=6)), 60)
    time.sleep(4)
    done = lab.cli("lab recover", "--lost", "1,2,3")
    broken(f"it exits with {done.returncode}: {done.stderr[-120:]}") if done.returncode else holds("it returned")
