"""A busy account's history is split among ranges, six zones are 60 ms apart, and no node has every range.
Its statement must come in either order.

With --control the history stays in one range.
"""

import os
import random
import sys
import time

from lab import broken, holds, transfer, undecided, until
from rig import Node, Rig

CONTROL = "--control" in sys.argv
POLICY = {"merge_after": "1h", **({} if CONTROL else {"split_bytes": 150000})}
FAR = {"lab": True, "faults.network.zone_delay": os.environ.get("ZONE_DELAY", "30ms")}


def read(node: Node, order: str) -> tuple[int, object]:
    """How many entries came, and the error that five tries at one page all got."""
    count, cursor = 0, ""
    while True:
        for _ in range(5):
            status, page = node.call(f"/v1/accounts/2/entries?limit=1000&order={order}{cursor}")
            if status == 200:
                break
        else:
            return count, page
        count += len(page["entries"])
        if not page["next"]:
            return count, None
        cursor = f"&cursor={page['next']}"


with Rig(6, fs=None, memory_mib=256, policy=POLICY, **FAR) as rig:
    rig.found()
    opening = {"accounts": [{"id": id, "allow_negative": True} for id in (1, 2)]}
    if not until(lambda: all("id" in it for it in rig.ok("/v1/accounts/batch", opening)["results"]), 30):
        undecided("cannot open accounts")
    for _ in range(8):
        batch = {"transfers": [transfer(os.urandom(12).hex(), 1, 2, random.randrange(1, 10**12)) for _ in range(1000)]}
        if not until(
            lambda batch=batch: all(
                it.get("status") == "committed" for it in rig.ok("/v1/transfers/batch", batch)["results"]
            ),
            60,
        ):
            undecided("the payments did not commit")
    time.sleep(20)
    ranges = len(rig.ok("/v1/ranges")["ranges"])
    if not CONTROL and ranges < 8:
        undecided(f"only {ranges} ranges")
    for node in rig.all:
        if (newest := read(node, "newest")) != (8000, None):
            undecided(f"newest first: {newest}")
        count, error = read(node, "oldest")
        if count != 8000:
            broken(
                f"on node {node.id}, newest first gives all 8000 entries, and oldest first stops after {count}: {error}"
            )
    holds(f"both orders give all 8000 entries, from {ranges} ranges")
