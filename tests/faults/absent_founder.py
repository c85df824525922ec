"""One of five founders has never started, so every range has four of its five voters. `status` must fail."""
import json

from lab import broken, holds, undecided, until
from rig import Rig


def settled_status():
    """The exit code and the counts of ranges, once every range has a leader."""
    code, said = rig.cli("status", "--json")
    ranges = json.loads(said.splitlines()[0])["ranges"] if code in (0, 3) and said.startswith("{") else None
    return ranges and ranges["total"] > 1 and not ranges["leaderless"] and (code, ranges)


with Rig(5, None) as rig:
    rig.init()
    for node in rig.all[:4]:
        node.start()
    if not rig.ready(60, rig.all[:4]):
        if rig.cli("status")[0] == 0:
            broken("the nodes are not ready, and status exits with 0")
        holds("the cluster waits for its fifth founder, and status fails")
    code, ranges = until(settled_status, 60) or undecided("the ranges have no leaders")
    (holds if code and ranges["degraded"] else broken)(f"status exits with {code}: {ranges}")
