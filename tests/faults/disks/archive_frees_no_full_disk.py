"""A node with an archive fills its disk with its own books. The operator lowers `archive_after`, as
docs/operators/full-disk.md says. All history reaches the archive, so the node must free its room and take writes again.
It needs root.

The books have 18,000 accounts with 2 KiB of metadata each, which is under half of what the node keeps, and then
transfers. --control gives the accounts no metadata.
"""

import base64
import glob
import os
import re
import signal
import time
from typing import Any

from lab import broken, holds, transfer, undecided, until
from rig import Books, Node, Rig
from steps import CONTROL

WAIT_S = 130  # An eviction may wait for the next flush, which is up to a minute away.


def metric(node: Node, name: str) -> float:
    found = re.search(rf"^tallydb_{name} (\S+)$", str(node.call("/metrics")[1]), re.MULTILINE)
    return float(found[1]) if found else -1


def mib(pattern: str) -> int:
    sizes = [os.path.getsize(it) for it in glob.glob(pattern, recursive=True) if os.path.exists(it)]
    return sum(sizes) >> 20


def is_refused() -> bool:
    status, reply = rig[1].call("/v1/transfers", transfer(os.urandom(8).hex(), 1001, 1002, 1))
    return status == 429 and "disks are full" in reply["detail"]


with Rig(1, mib=256, memory_mib=256) as rig:
    archive = rig.memory("archive", "1g")
    rig.settings |= {"archive": archive, "archive_after": "1h"}
    rig.found()
    for first in range(1000, 19_000, 100):
        accounts: list[dict[str, Any]] = [{"id": id, "allow_negative": True} for id in range(first, first + 100)]
        for account in accounts if not CONTROL else ():
            account["metadata"] = {"profile": base64.b64encode(os.urandom(1536)).decode()}
        if not until(
            lambda batch=accounts: all(
                "id" in it for it in rig.ok("/v1/accounts/batch", {"accounts": batch})["results"]
            ),
            30,
        ):
            undecided("cannot open accounts")
    books = Books(rig, padding=1000, pause=0, batch=50)
    books.start(600)
    if not until(lambda: is_refused() and not until(lambda: not is_refused(), 5), 400):
        undecided("the disks did not fill up")
    books.stop()
    node = rig[1]
    before = mib(tables := f"{node.data}/store/engine/*.sst")

    rig.settings["archive_after"] = "5s"
    node.kill(signal.SIGTERM)
    node.start()
    if not until(node.ready, 30):
        undecided(f"the node is not ready: {node.call('/readyz')}")
    began = time.monotonic()
    if until(lambda: mib(tables) < before * 3 / 4 and not is_refused(), WAIT_S):
        if wrong := books.wrong():
            broken(f"{wrong} balances are wrong")
        holds(
            f"after {time.monotonic() - began:.0f} s the engine has gone from {before} to {mib(tables)} "
            "MiB, and writes go on"
        )
    archived, lag = mib(f"{archive}/**/*.parquet"), metric(node, "archive_lag_seconds")
    if archived < before / 3 or lag > 10:
        undecided(f"the archive has {archived} MiB, with a lag of {lag} s")
    after = mib(tables)
    for _ in range(20):
        time.sleep(0.1)
        after = min(after, mib(tables))
    # A restart may have freed a little of the log.
    books.start(20)
    is_full = until(is_refused, 20)
    books.stop()
    broken(
        f"{WAIT_S} s on, nothing is freed{', and writes are refused' if is_full else ''}. The archive has "
        f"{archived} MiB, "
        f"with a lag of {lag} s, and the engine went from {before} to {after} MiB"
    )
