"""Bug 252. Region A has zones 1 and 2, and three of a new cluster's five seeds. Zones 3 and 4 are regions of their own.

No write may be acknowledged until a sixth node has taken a vote from A. --control puts the fifth seed in zone 3.
"""

from lab import broken, holds, undecided, until
from rig import Rig
from steps import CONTROL

FAR = {"lab": True, "faults.network.zone_delay": "40ms"}


def opens() -> bool:
    return bool(rig[1].call("/v1/accounts", {"id": 1})[0] // 100 == 2)


def votes_in_a() -> int:
    data = rig.ok("/v1/ranges")["ranges"][-1]
    return sum(rig[int(node)].settings["zone"] <= 2 for node in data["replicas"])


with Rig(5, fs=None, memory_mib=256) as rig:
    rig[5].settings.update({"zone": 3, **FAR} if CONTROL else {"zone": 1})
    rig[3].settings.update(FAR)
    rig[4].settings.update(FAR)
    rig.found()
    if until(opens, 15) and votes_in_a() > 2:
        broken("a write was acknowledged while region A had a majority")

    rig.add(6, zone=4, **FAR).start()
    if not until(opens, 120):
        if not rig[6].ready():
            undecided("node 6 never joined")
        broken("no write is taken, although another region has a node for a vote")
    broken("region A has a majority") if votes_in_a() > 2 else holds("the first write came once region A had two votes")
