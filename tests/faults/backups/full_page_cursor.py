"""A consumer of the feed that has passed a restored moment must be refused, even if its last page was full.

The old cluster runs until clients move, as docs/operators/backup.md allows. Its consumer is a page behind.
--control lets the consumer catch up first.
"""

import os

from lab import Lab, broken, holds, transfer, undecided
from steps import CONTROL

SMALL = ("--nodes", 3, "--zones", 3, "--memory-mib", 512)

with Lab(*SMALL) as old, Lab(*SMALL) as new:
    old.open([1, 2], allow_negative=True)
    old.ok("/v1/transfers", transfer("kept", 1, 2, 1))
    place = os.path.join(old.dir, "backup")
    for done in (old.cli("backup", "--to", place), new.cli("restore", "--from", place)):
        if done.returncode:
            undecided(done.stderr[-300:])
    for n in range(20):
        old.ok("/v1/transfers", transfer(f"lost-{n}", 1, 2, 100))
    page = old.ok(f"/v1/changes?limit={100 if CONTROL else 10}")
    old.cli("lab down")
    lost = sum(change.get("id", "").startswith("lost-") for change in page["changes"])
    status, reply = new.call(f"/v1/changes?cursor={page['cursor']}")

if not lost:
    undecided("the consumer had not passed the restored moment")
if status == 200:
    broken(f"the consumer had {lost} transfers that the restored cluster lacks, and its cursor was accepted")
if reply.get("code") != "history_changed":
    undecided(f"{status} {reply}")
holds("the cursor was refused with history_changed")
