"""Three regions of one zone each, and three of the five seeds in the first. regions.md: a commit needs voters
in two regions. Nodes 1 to 3 must not acknowledge the first write alone.

--control  Node 3 is in a fourth zone of the same region, so the region has the same votes.
"""

import json
import time

from lab import broken, holds, undecided, until
from rig import Node, Rig
from steps import CONTROL

ZONES = {1: 1, 2: 1, 3: 4 if CONTROL else 1, 4: 2, 5: 3}
REGIONS = {1: "A", 4: "A", 2: "B", 3: "C"}


def start(node: Node) -> None:
    """With the delays that a lab would set."""
    one_way = {zone: 1 if region == REGIONS[ZONES[node.id]] else 30 for zone, region in REGIONS.items()}
    delays = ",".join(f'{{zone={zone},delay="{ms}ms"}}' for zone, ms in one_way.items() if zone != ZONES[node.id])
    with open(node.file, "w") as file:
        file.writelines(f"{key} = {json.dumps(value)}\n" for key, value in {**rig.settings, **node.settings}.items())
        file.write(f"lab = true\n[faults.network]\nzone_delays = [{delays}]\n")
    node.process = rig.spawn(["start", "--config", node.file], node.log_file)


with Rig(5, fs=None, memory_mib=128, regions=[[1, 4], [2], [3]]) as rig:
    for node in rig.all:
        node.settings["zone"] = ZONES[node.id]
    rig.init()
    for node in rig.all:
        start(node)
    if not rig.ready(60):
        undecided("no cluster")
    time.sleep(20)
    print(rig.cli("status")[1])
    rig[4].kill()
    rig[5].kill()
    if until(lambda: rig[1].call("/v1/accounts", {"id": 1})[0] // 100 == 2, 15):
        broken("one region of three acknowledged the cluster's first write alone")
    holds("the first write waits")
