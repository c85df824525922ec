"""Zone 4 of a cluster in three regions is lost, and decommissioned. Region A (zones 1 and 2) then has half of the
zones, and must still get no third vote. With `recover`, the cluster is then recovered without it.

With --control the zone is not decommissioned.
"""

from lab import THREE_REGIONS, Lab, broken, holds, undecided, until
from steps import CONTROL, PART, must

with Lab("--nodes", "8", "--memory-mib", "256", *THREE_REGIONS) as lab:

    def largest_share(*nodes: int) -> float:
        """Of any range's votes. A move within a region is listed with both its ends, as three votes of six."""
        ranges = until(lambda: lab.call("/v1/ranges")[1].get("ranges"), 30)
        return max(sum(int(id) in nodes for id in it["replicas"]) / len(it["replicas"]) for it in ranges)

    must(lab, "lab distance", "1,2", "3,4", "12ms")
    must(lab, "lab distance", "1,2,3,4", "5", "60ms")
    for account in range(1, 6):
        lab.ok("/v1/admin/split", {"account": account})
    must(lab, "lab kill", 4)
    if not until(lambda: largest_share(4) == 0, 120):
        undecided("the lost votes were not rebuilt")
    if not CONTROL:
        must(lab, "node decommission", 4)
    if PART == "recover":
        must(lab, "lab recover", "--lost", "4")
    if until(lambda: largest_share(1, 2, 6, 7) > 0.5, 65):
        broken("placement gave region A a majority")
    holds("region A kept two votes")
