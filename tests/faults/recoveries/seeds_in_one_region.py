"""Bug 252. Region A has zones 1 and 2, and all five of a new cluster's seeds. Zones 3 and 4 are regions of their own.

No write may be acknowledged until another region has a vote. That vote must move, although two seeds have died and the
rest have restarted (bug 442). --control leaves the seeds running.
"""

import time

from lab import broken, holds, undecided, until
from rig import Rig
from steps import CONTROL


def opens() -> bool:
    return bool(rig[1].call("/v1/accounts", {"id": 1})[0] // 100 == 2)


def votes_in_a() -> int:
    data = rig.ok("/v1/ranges")["ranges"][-1]
    return sum(rig[int(node)].settings["zone"] <= 2 for node in data["replicas"])


with Rig(5, fs=None, memory_mib=256, regions=[[1, 2], [3], [4]]) as rig:
    for node in rig.all:
        node.settings["zone"] = node.id % 2 + 1
    rig.found()
    if until(opens, 15):
        broken("a write was acknowledged while region A had every vote")
    if "takes no writes" not in (status := rig.cli("status")[1]):
        broken(f"status does not say why there are no writes: {status}")
    if not CONTROL:
        for node in rig.all:
            node.kill()
        for node in rig.all[:3]:
            node.start()
        time.sleep(5)

    rig.add(6, zone=3).start()
    if not until(opens, 120):
        if not rig[1].ready():
            broken("three seeds of five do not serve")
        if not rig[6].ready():
            undecided("node 6 never joined")
        broken("no write is taken, although another region has a node for a vote")
    if votes_in_a() == 5:
        broken("region A has every vote")
    holds("the first write came once another region had a vote")
