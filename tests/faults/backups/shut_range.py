"""Node 3 of a standby goes down before the promotion. The promoted cluster then loses the other two, and is
recovered from node 3's disk. The recovery must be refused before it changes that disk, or else end: open, or shut
with a cut.

--control kills node 3 after the promotion.
"""

import subprocess
import tempfile
import time

from lab import Lab, broken, holds, undecided, until
from standbys import ONE, first_payment, load_once
from steps import CONTROL, must

with tempfile.TemporaryDirectory() as top, Lab("--nodes", 3, "--zones", 3, "--memory-mib", 256) as lab:
    with Lab(*ONE) as old:
        first_payment(old)
        must(old, "backup", "--to", place := f"{top}/backups", "--final")
    load_once(lab, place)
    time.sleep(2)
    if not CONTROL:
        must(lab, "lab kill", 3)
    must(lab, "restore", "--promote")
    lab.ok("/v1/accounts/2")
    time.sleep(2)
    lab.signal(9, *(id for id in (1, 2, 3) if lab.alive(id)))
    name = lab.info["cluster"]
    try:
        done = lab.cli("lab recover", "--lost", "1,2", timeout=40)
        if done.returncode == 0:
            holds("the cluster has opened")
        if lab.info["cluster"] == name:
            holds(f"the plan was refused: {done.stderr[-200:]}")
    except subprocess.TimeoutExpired:
        pass
    if not until(lambda: all(lab.call("/v1/clock", node=id)[0] == 200 for id in (1, 2, 3)), 20):
        undecided("the nodes did not start")
    tries = [lab.cli("recover verify") for _ in range(3)]
    if tries[-1].returncode != 4:
        holds(f"verify ends with {tries[-1].returncode}")
    again = lab.cli("restore", "--promote")
    broken(
        f"all nodes are up, and verify still exits with 4: {tries[-1].stderr.strip()[:130]} A promotion "
        f"gets: {again.stderr.strip()}"
    )
