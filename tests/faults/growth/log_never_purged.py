"""The power fails just after a merge. From then on the node purges no log file, as long as it restarts now and then.

The node's volume is in memory, and takes up to 11 GiB. Needs root, for the power cuts.

--control  The power fails only three seconds after each merge.
--quick    Stops at 3 GiB, and goes by whether files have been freed.
"""

import glob
import os
import random
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import log_files
from lab import broken, holds, transfer, undecided
from rig import Books, Rig
from steps import CONTROL

IS_QUICK = "--quick" in sys.argv
TRIES = 2 if CONTROL else 10
GIB, PAD, BATCH, STEPS = 1 << 30, 16000, 50, 12
ALLOWED, PER_RUN, RUNS = 8 * GIB, 0.68 * GIB, 1 if IS_QUICK else 3

with Rig(0, mib=14000) as rig:
    node = rig.add(1, images=rig.memory("large", "12g"), memory_mib=512, cores=4)
    rig.settings["seeds"] = [f"1={node.peer}"]
    rig.found()
    books = Books(rig, accounts=4, ranges=1)
    rig.ok("/v1/accounts/batch", {"accounts": [{"id": id, "allow_negative": True} for id in (100, 101)]})

    def start() -> None:
        node.start()
        if not rig.ready(60):
            undecided(f"the node did not start: {node.log[-300:]}")

    def manifest() -> int:
        return sum(map(os.path.getsize, glob.glob(f"{node.data}/store/engine/MANIFEST-*")))

    def size(folder: str) -> int:
        total = 0
        for path in glob.glob(f"{node.data}/store/{folder}/**", recursive=True):
            try:
                total += os.stat(path).st_blocks * 512
            except FileNotFoundError:
                pass
        return total

    noise = os.urandom(32 << 20).hex()

    def padding() -> str:
        place = random.randrange(len(noise) - PAD)
        return noise[place : place + PAD]

    def send(_: int) -> int:
        padded = [transfer(os.urandom(8).hex(), 1, 2, 1, metadata=padding()) for _ in range(BATCH)]
        return int(books.send(padded))

    def has_entries(range_id: int) -> bool:
        """Whether the log's last outline of this range lists 32 entries. This only saves needless tries."""
        return log_files.entry_counts(log_files.newest(f"{node.data}/store")).get(range_id, 0) >= 32

    # The range must log 32 entries between the engine's last flush before the merge and its first after it.
    for attempt in range(1, TRIES + 1):
        rig.ok("/v1/admin/split", {"account": 100})
        time.sleep(2.2)
        rig.ok(
            "/v1/admin/split", {"account": 50 + attempt}
        )  # This has the engine flush, and the next flush waits for a second.
        for _ in range(36):
            rig.ok("/v1/transfers", transfer(os.urandom(8).hex(), 100, 101, 1))
        right = int(rig.ok("/v1/ranges?account=100")["ranges"][0]["id"])
        code, text = rig.cli("range", "merge", right)
        if code:
            undecided(f"no merge: {text}")
        before, deadline = manifest(), time.monotonic() + 1.5
        while manifest() == before and time.monotonic() < deadline:
            time.sleep(0.002)
        time.sleep(3 if CONTROL else 0.02 + 0.02 * (attempt % 3))
        rig.cut([node])
        start()
        time.sleep(2)
        if has_entries(right):
            print(f"after cut {attempt}, the log keeps the entries of a range that is gone")
            break

    def segments_beyond_files() -> int:
        """It rises only as files are freed."""
        files = log_files.first_copies(f"{node.data}/store")
        return max(map(log_files.sequence, files)) - len(files)

    largest, before = 0, segments_beyond_files()
    for run in range(1, RUNS + 1):
        with ThreadPoolExecutor(4) as pool:
            for _ in range(STEPS):
                list(pool.map(send, range(int(PER_RUN / PAD / BATCH / STEPS))))
                largest = max(largest, size("log"))
                if largest > ALLOWED:
                    broken(
                        f"the log and its mirror take {largest / GIB:.2f} GiB, "
                        f"beside {size('engine') / GIB:.1f} GiB of data"
                    )
        node.kill(signal.SIGTERM)
        start()
        print(f"after run {run} the log and its mirror take {size('log') / GIB:.1f} GiB")
    if wrong := books.wrong():
        broken(f"{wrong} balances are wrong")
    if IS_QUICK and segments_beyond_files() < before + 4:
        broken(f"hardly a file was freed, and the log and its mirror take {size('log') / GIB:.1f} GiB")
    holds(f"the log and its mirror took at most {largest / GIB:.1f} GiB")
