"""What the console shows in Chromium must be true.

    frozen   a frozen account's statement says so
    token    one token's answers are gone once another has signed in
    green    the header is not green while `status` fails, as it does for three votes in one zone
    clock    a wrong clock on the console's node is not blamed on the others
    moment   the audit takes a moment with an offset, as the API does

--control leaves the trigger out.
"""

import os
import subprocess
import sys

from lab import BINARY, Lab, transfer, undecided, until
from steps import CONTROL, PART, conclude, must


def crowd_zone_one(lab: Lab) -> None:
    must(lab, "lab add", "--zone", 1)
    zone = {int(node["id"]) for node in lab.info["nodes"] if node["zone"] == 1}

    def has_three_votes() -> bool:
        held = lab.range_of(1)
        voters = set(map(int, held["replicas"]))
        if lacking := zone - voters:
            lab.call("/v1/admin/move", {"range": held["id"], "from": min(voters - zone), "to": min(lacking)})
        return not lacking

    if not until(has_three_votes, 60):
        undecided("the replicas did not move")


with Lab("--secure", "--nodes", 5, "--zones", 3, "--memory-mib", 256) as lab:
    lab.open([1, 100], allow_negative=True)
    lab.ok("/v1/transfers", transfer("fund-100", 1, 100, 700))
    if PART == "frozen" and not CONTROL:
        lab.ok("/v1/accounts/100/freeze", {"id": "fraud"})
    if PART == "green" and not CONTROL:
        crowd_zone_one(lab)
    done = subprocess.run(
        ["node", "crates/io/server/console/test/faults.js", *sys.argv[1:]],
        env={**os.environ, "TALLYDB": BINARY, "TALLYDB_DIR": lab.dir},
        capture_output=True,
        text=True,
        timeout=300,
    )
    if done.returncode:
        undecided(done.stderr[-600:])
    conclude(done.stdout.splitlines(), "the console showed what is so")
