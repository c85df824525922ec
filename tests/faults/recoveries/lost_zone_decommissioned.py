"""Zone 4 of a cluster in three regions is lost, and decommissioned. Region A (zones 1 and 2) then has half of the
zones, and must still get no third vote. With `recover`, the cluster is then recovered without it.

With --control the zone is not decommissioned.
"""

from lab import THREE_REGIONS, Lab, broken, holds, undecided, until
from steps import CONTROL, PART, must

with Lab("--nodes", "8", "--memory-mib", "256", *THREE_REGIONS) as lab:

    def votes(replicas: set[int], nodes: set[int]) -> int:
        """A move is listed with both its ends. One within zone 1 or 2 adds no vote to their region."""
        is_within_zone = len(replicas) == 6 and any(zone <= replicas & nodes for zone in ({1, 6}, {2, 7}))
        return len(replicas & nodes) - is_within_zone

    def most_votes(*nodes: int) -> int:
        ranges = until(lambda: lab.call("/v1/ranges")[1].get("ranges"), 30)
        return max(votes(set(map(int, it["replicas"])), set(nodes)) for it in ranges)

    must(lab, "lab distance", "1,2", "3,4", "12ms")
    must(lab, "lab distance", "1,2,3,4", "5", "60ms")
    for account in range(1, 6):
        lab.ok("/v1/admin/split", {"account": account})
    must(lab, "lab kill", 4)
    if not until(lambda: most_votes(4) == 0, 120):
        undecided("the lost votes were not rebuilt")
    if not CONTROL:
        must(lab, "node decommission", 4)
    if PART == "recover":
        must(lab, "lab recover", "--lost", "4")
    if until(lambda: most_votes(1, 2, 6, 7) > 2, 65):
        broken("placement gave region A a majority")
    holds("region A kept two votes")
