"""A cluster that 0.1.0 restored has a gap once it is upgraded. A recovery must keep that gap. --control leaves the
recovery out.

TALLYDB_OLD names the binary of 0.1.0.
"""

import tempfile
import time

import lab as labs
from lab import BINARY, Lab, broken, holds, transfer, undecided
from steps import CONTROL, must, old_binary

OLD = old_binary()
FLAGS = "--nodes", 3, "--zones", 3, "--memory-mib", 256


labs.BINARY = OLD
with tempfile.TemporaryDirectory() as place:
    with Lab(*FLAGS) as lab:
        lab.open([1, 2], allow_negative=True)
        must(lab, "backup", "--to", f"{place}/backup")
        lost = lab.ok("/v1/transfers", transfer("after-the-backup", 1, 2, 7))["timestamp"]
        first = lab.ok(past := f"/v1/accounts/2?at={lost}")["balance"]
    with Lab(*FLAGS) as lab:
        must(lab, "restore", "--from", f"{place}/backup")
        must(lab, "lab down")
        labs.BINARY = BINARY
        must(lab, "lab up")
        if (before := lab.call(past))[0] != 410:
            undecided(f"the upgraded cluster has no gap: {before}")
        time.sleep(2)
        lab.ok("/v1/audits", {})
        time.sleep(1)
        if not CONTROL:
            must(lab, "lab recover", "--lost", "1,2")
        (status, answer), feed = lab.call(past), lab.call(f"/v1/changes?since={lost}")[0]
        if status == 200 and answer["balance"] != first:
            broken(
                f"the balance at {lost} was {first}, was then refused, and is now {answer['balance']}. "
                f"A feed from there gets {feed}"
            )
        if status == 410:
            holds("the gap is kept")
        else:
            undecided(f"{status} {answer}")
