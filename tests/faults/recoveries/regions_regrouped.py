"""Bug 252. Region A has zones 1 and 2, B has 3 and 4, and C has 5.

recover    Zone 4 is lost and decommissioned, and the cluster is then recovered. A must get no third vote.
split      Zone 3 moves to C while the link within A is broken, and zone 4 is then lost. A must get no third vote.
detour     The way from A to C is far longer than that through B. Zone 3 moves to C. The doubt must end.
--control  There is no recovery, broken link or shorter way.
"""

import time

from lab import Lab, broken, holds, undecided, until
from steps import CONTROL, PART, must

A = 1, 2, 6, 7
B_TO_C = "20ms" if PART == "detour" and not CONTROL else "60ms"


def replicas() -> list[list[int]]:
    ranges = until(lambda: lab.call("/v1/ranges")[1].get("ranges"), 30)
    return [[int(node) for node in it["replicas"]] for it in ranges]


def most_votes(*nodes: int) -> int:
    return max(sum(node in nodes for node in it) for it in replicas())


def move_zone_3() -> bool:
    """Returns whether the zones were then measured afresh."""
    for node in 3, 8:
        must(lab, "lab kill", node)
    for zones, distance in ("1,2", "60ms"), ("4", B_TO_C), ("5", "0ms"):
        must(lab, "lab distance", zones, "3", distance)
    for node in 3, 8:
        must(lab, "lab start", node)
    return bool(until(lambda: any(lab.log_lines("measured afresh")), 60))


with Lab("--nodes", "8", "--memory-mib", "256") as lab:
    for one, other, distance in ("1,2", "3,4", "12ms"), ("1,2", "5", "60ms"), ("3,4", "5", B_TO_C):
        must(lab, "lab distance", one, other, distance)
    lab.open(range(1, 14), allow_negative=True)
    for account in range(2, 14, 2):
        lab.ok("/v1/admin/split", {"account": account})
    if not until(lambda: any(lab.log_lines("several regions")) and most_votes(*A) == 2, 60):
        undecided("the regions were not found")
    time.sleep(5)

    if PART == "detour":
        holds("the doubt ended") if move_zone_3() else broken("every zone answers, and the doubt has not ended")
    elif PART == "split":
        if not CONTROL:
            must(lab, "lab cut", "1,6", "2,7")
        move_zone_3()
        time.sleep(8)
        must(lab, "lab kill", 4)
    else:
        must(lab, "lab kill", 4)
        must(lab, "node decommission", 4)
        if not until(lambda: most_votes(4) == 0, 120):
            undecided("the lost votes were not rebuilt")
        time.sleep(10)
        if not CONTROL:
            lab.cli("lab recover", "--lost", "4")  # Bug 417 makes this fail once it has done its work.
            must(lab, "recover verify")

    until(lambda: most_votes(*A) > 2 and all(len(it) == 5 for it in replicas()), 60)
    time.sleep(5)
    broken(f"region A has a majority: {replicas()}") if most_votes(*A) > 2 else holds("region A kept two votes")
