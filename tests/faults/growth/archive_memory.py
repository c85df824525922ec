"""A node of 256 MiB with an archive takes `bench`'s history mix, while 48 clients read statements with details.

It may not take more than its memory and a fifth, and may refuse instead. With --control it has no archive.
"""

import argparse
import collections
import random
import subprocess
import threading
import time

from lab import BINARY, Lab, broken, holds, undecided
from steps import memory_mib

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--control", action="store_true")
parser.add_argument("--memory-mib", type=int, default=256)
args = parser.parse_args()
ACCOUNTS, READERS, SECONDS, LIMIT_MIB = 10_000, 48, 120, args.memory_mib * 6 // 5
archive = [] if args.control else ["--archive-after", "5s"]


with Lab("--nodes", "1", "--zones", "1", "--memory-mib", args.memory_mib, *archive) as lab:
    load = (
        f"--workload history --ids uuid --rate 4000 --read-rate 1000 --seconds {SECONDS} --accounts {ACCOUNTS} --quiet"
    )
    bench = subprocess.Popen(
        [BINARY, "bench", "--dir", lab.dir, *load.split()], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
    )
    end, answers, sizes = time.monotonic() + SECONDS, collections.Counter[int](), []

    def read() -> None:
        time.sleep(30)
        while time.monotonic() < end:
            answers[lab.call(f"/v1/accounts/{random.randint(1, ACCOUNTS)}/entries?limit=50&details=true")[0]] += 1
            time.sleep(0.5)

    readers = [threading.Thread(target=read, daemon=True) for _ in range(READERS)]
    try:
        for it in readers:
            it.start()
        while time.monotonic() < end:
            sizes.append(memory_mib(lab, 1, "RssAnon"))
            time.sleep(1)
        for it in readers:
            it.join()
    finally:
        bench.kill()
    print("MiB every ten seconds:", sizes[::10], "; statements:", dict(answers))
    if not answers[200]:
        undecided("no statement was answered")
    (broken if max(sizes) > LIMIT_MIB else holds)(
        f"the node took {max(sizes)} MiB, without its code, and may take {LIMIT_MIB}"
    )
