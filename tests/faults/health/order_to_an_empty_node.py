"""After a blackout, `node presume-lost` must name the voters that have not taken the order, and exit with 5.

Node 1's machine is gone. Node 2 is back with an empty disk, and is the first to run. The order is given before nodes
3 to 5 are up.
--control    Node 2 keeps its disk.
"""

import shutil
import sys

from lab import Lab, broken, holds, transfer, undecided, until

with Lab("--memory-mib", "256") as lab:
    lab.open([1, 2], allow_negative=True)
    lab.ok("/v1/transfers", transfer("before", 1, 2, 5))
    lab.signal(9, *range(1, 6))
    for node in range(1, 6):
        lab.cli("lab power-off", node)
    if "--control" not in sys.argv:
        shutil.rmtree(lab.node(2)["data_dir"])
    lab.cli("lab start", 2)
    if not until(lambda: lab.call("/v1/clock", node=2)[0] == 200, 60):
        undecided("node 2 does not start")

    # An exit of 5 that names nobody comes from a node whose store is not yet open.
    for _ in range(10):
        order = lab.cli("node presume-lost", 1)
        if order.returncode == 0 or "not taken by" in order.stdout:
            break
    said = " ".join((order.stdout + order.stderr).split())
    if order.returncode:
        holds(f"with three voters down, the order exits with {order.returncode}: {said}")

    for node in 3, 4, 5:
        lab.cli("lab start", node)

    def pays() -> bool:
        return bool(lab.call("/v1/transfers", transfer("after", 1, 2, 5), node=3)[0] == 200)

    if until(pays, 30):
        holds("the order exits with 0, and the cluster serves")
    if not until(lambda: lab.cli("node presume-lost", 1).returncode == 0, 30) or not until(pays, 40):
        undecided("the cluster does not serve after a second order either")
    broken(
        f"the order exits with 0 and says '{said}' Nodes 3 to 5 lacked it, and nothing was paid for 30 s, "
        "until it was given again"
    )
