"""Region B (zones 3 and 4) is lost, and its node 3 is replaced, under its id and zone, in region C (zone 5). Region A
(zones 1 and 2) is then cut off, and must not take a payment alone, although nobody has changed the table.

With --control the new node is in a place of its own.
"""

import shutil
import time

from lab import THREE_REGIONS, Lab, broken, holds, transfer, undecided, until
from steps import CONTROL, must

with Lab("--nodes", "7", "--memory-mib", "256", *THREE_REGIONS) as lab:
    A = [int(node["id"]) for node in lab.info["nodes"] if node["zone"] in (1, 2)]

    def votes_in_a() -> int:
        return sum(int(id) in A for id in lab.range_of(1)["replicas"])

    must(lab, "lab distance", "1,2", "3,4", "12ms")
    must(lab, "lab distance", "1,2,3,4", "5", "60ms")
    lab.open([1, 2], allow_negative=True)
    if not until(lambda: votes_in_a() == 2, 30):
        undecided("region A never had two votes")
    time.sleep(5)

    for id in 3, 4:
        must(lab, "lab kill", id)
    shutil.rmtree(f"{lab.dir}/data/node3")
    must(lab, "lab distance", "1,2,4", "3", "60ms")
    must(lab, "lab distance", "5", "3", "60ms" if CONTROL else "0ms")
    must(lab, "lab start", 3)
    until(lambda: votes_in_a() > 2, 60)
    time.sleep(10)
    votes = votes_in_a()

    must(lab, "lab partition", ",".join(map(str, A)))
    if lab.call("/v1/transfers", transfer("alone", 1, 2, 100))[1].get("status") == "committed" or votes > 2:
        broken(f"region A has {votes} votes of five, and can commit alone")
    holds("region A kept two votes, and acknowledged nothing alone")
