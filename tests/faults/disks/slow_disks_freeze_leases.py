"""Every disk takes 250 ms to sync, and the cluster goes on paying. Operators' orders must still end, or be refused.

    lease         an order moves a range's lease to another voter
    decommission  a leaseholder leaves, and a new node of its zone has room for its replicas

With --control the disks are left as they are.
"""

import contextlib
import os
import threading
import time

from lab import Lab, broken, holds, transfer, undecided, until
from steps import CONTROL, PART, must

DELAY = os.environ.get("DELAY", "250ms")

with Lab("--nodes", 3, "--zones", 3, "--memory-mib", 256) as lab:
    lab.open([1, 2], allow_negative=True)
    leaver = int(lab.range_of(1)["leader"])
    other = next(id for id in (1, 2, 3) if id != leaver)
    nodes = [1, 2, 3]
    if PART == "decommission":
        must(lab, "lab add", "--zone", lab.node(leaver)["zone"])
        nodes.append(4)
        if not until(lambda: lab.call("/readyz", node=4)[0] == 200, 60):
            undecided("node 4 did not join")
        for it in lab.ok("/v1/ranges")["ranges"]:  # Placement may have given node 4 a replica already.
            if leaver not in map(int, it["replicas"]):
                lab.ok("/v1/admin/move", {"range": it["id"], "from": 4, "to": leaver})
        lab.ok("/v1/admin/lease", {"range": lab.range_of(1)["id"], "to": leaver})

    answers: list[int] = []

    def pay() -> None:
        with contextlib.suppress(OSError, ValueError):  # The lab has gone.
            while True:
                answers.append(lab.call("/v1/transfers", transfer(os.urandom(8).hex(), 1, 2, 1), node=other)[0])
                time.sleep(0.03)

    for _ in range(3):
        threading.Thread(target=pay, daemon=True).start()
    if not CONTROL:
        for id in nodes:
            lab.ok("/lab/faults/disk", {"delay": DELAY}, node=id, method="PUT")
    time.sleep(5)
    began, before = time.monotonic(), len(answers)

    def story() -> str:
        paid = answers[before:]
        return (
            f"{paid.count(200)} of {len(paid)} payments were made meanwhile, and `status` exits with "
            f"{lab.cli('status').returncode}"
        )

    if PART == "decommission":
        lab.ok("/v1/admin/decommission", {"node": leaver, "id": "leave"}, node=other)

        def kept() -> list[str]:
            return [it["id"] for it in lab.ok("/v1/ranges", node=other)["ranges"] if leaver in map(int, it["replicas"])]

        deadline = time.monotonic() + 75
        while kept() and time.monotonic() < deadline:
            time.sleep(1)
        if kept():
            broken(f"75 s after its decommissioning, node {leaver} still has the ranges {kept()}. {story()}")
        holds(f"node {leaver} gave up its replicas in {time.monotonic() - began:.0f} s")

    order = {"range": lab.range_of(1)["id"], "id": "hand-over"}
    order["to"] = next(id for id in nodes if id != int(lab.range_of(1)["leader"]))
    while time.monotonic() < began + 45:
        status, reply = lab.call("/v1/admin/lease", order, node=other)
        if status == 200:
            holds(f"the lease moved in {time.monotonic() - began:.1f} s")
        if status // 100 == 4 and status != 429 or "slow" in str(reply):
            holds(f"the order was refused: {reply}")
    broken(f"after 45 s the order is still {reply.get('code')}. {story()}")
