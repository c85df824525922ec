#!/usr/bin/env python3
"""The stage `lookup` is the wait for the engine, and if it is long the disk is slow to read
(docs/operators/monitoring.md).

The payer's range is led by node 1, and the payee's by node 2. Node 2 is paused, and then transfers are sent. They
wait for the payee's next leaseholder, which bars their first attempts. No disk is slow, and node 1 is never touched.
So node 1 must not put the wait down to `lookup`. The script judges that stage's share of those commits' time, and no
absolute time.

--control pauses nothing, and delays the syncs of all nodes but node 1, so that the commits are as slow.
"""

import re
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from lab import Lab, broken, holds, transfer, undecided
from steps import CONTROL

PAYER, PAYEE, TRANSFERS = 100, 200, 8
LINE = re.compile(r'id="late-\d+" total_ms=([\d.]+) lookup_ms=([\d.]+)')

with Lab("--memory-mib", 256, "--", "--slow-commit", "100ms") as lab, ThreadPoolExecutor(TRANSFERS) as pool:
    lab.open([PAYER, PAYEE], allow_negative=True)
    lab.place(PAYER, 1), lab.place(PAYEE, 2)
    # These load the rows, and wake both ranges.
    for number in range(20):
        lab.ok("/v1/transfers", transfer(f"warm-{number}", PAYER, PAYEE, 1))
    if [lab.range_of(account)["leader"] for account in (PAYER, PAYEE)] != [1, 2]:
        undecided("the leases moved")
    if CONTROL:
        for node in range(2, 6):
            lab.ok("/lab/faults/disk", {"delay": "150ms"}, node=node, method="PUT")
    else:
        lab.signal(signal.SIGSTOP, 2)
    try:
        answers = list(
            pool.map(lambda it: lab.call("/v1/transfers", transfer(f"late-{it}", PAYER, PAYEE, 1)), range(TRANSFERS))
        )
    finally:
        lab.signal(signal.SIGCONT, 2)
    time.sleep(3)
    lines = [line for line in lab.log_lines("slow commit") if LINE.search(line)]

if not lines:
    undecided(f"no slow commit was logged: {answers[0]}")
print(*lines[:3], sep="\n")
total, lookup = (sum(float(LINE.findall(line)[0][place]) for line in lines) for place in (0, 1))
seen = (
    f"{len(lines)} slow commits spent {lookup / total:.0%} of their {total / len(lines):.0f} ms in `lookup`, "
    "with no disk slow to read"
)
broken(seen) if lookup > total / 2 else holds(seen)
