"""docs/operators/regions.md: a commit is on the disks of two regions before it is acknowledged,
and any two regions have a majority.

    one_region_commit.py [--control]

Nine nodes, with the default policy. Region C (zone 5) has only one, so a repair has nowhere to go but region A.
Region B (zones 3 and 4) is cut off for a minute.
Then region A (zones 1 and 2) is cut off in its place, takes one payment, and is lost for good.
At no time is more than one region away. In the control, B is away for only five seconds.
"""

import time

from lab import THREE_REGIONS, Lab, broken, holds, transfer, undecided, until
from steps import CONTROL, Json, must

with Lab("--nodes", "9", "--memory-mib", "256", *THREE_REGIONS) as lab:
    zones = {int(node["id"]): node["zone"] for node in lab.info["nodes"]}
    A, B, C = ([id for id in zones if zones[id] in region] for region in ((1, 2), (3, 4), (5,)))

    def cut_off(region: list[int]) -> None:
        must(lab, "lab partition", ",".join(map(str, region)))

    def votes(node: int) -> list[int]:
        range = lab.ok("/v1/ranges?account=1", node=node)["ranges"][0]
        return [sum(int(id) in region for id in range["replicas"]) for region in (A, B, C)]

    def pay(id: str, node: int) -> Json:
        return dict(lab.call("/v1/transfers", transfer(id, 1, 2, 100), node=node)[1])

    must(lab, "lab distance", "1,2", "3,4", "12ms")
    must(lab, "lab distance", "1,2,3,4", "5", "60ms")
    lab.open([1, 2], allow_negative=True)
    if not until(lambda: votes(A[0]) == [2, 2, 1], 30):
        undecided("the votes were never two, two and one")
    time.sleep(5)

    cut_off(B)
    time.sleep(5 if CONTROL else 60)
    print("votes in regions A, B and C once B has been away:", votes(A[0]))
    cut_off(A)
    receipt = pay("alone", A[0])
    print("a payment in A, which reaches no other region:", receipt)
    for id in A:
        must(lab, "lab kill", id)
    serves = until(lambda: lab.call("/v1/accounts/2", node=B[0])[0] == 200, 25)
    print("B and C serve:", bool(serves))
    if not serves:
        must(lab, "lab recover", "--lost", ",".join(map(str, A)))
    balance = int(lab.ok("/v1/accounts/2", node=B[0])["balance"])
    print("the payee's balance" + " after `recover`" * (not serves) + ":", balance)
    if receipt.get("status") == "committed" and balance != 100:
        broken("a payment was acknowledged by one region alone, and was lost with that region")
    if not serves:
        broken("two sound regions have no majority")
    holds("nothing was acknowledged by one region alone, and the other two serve")
