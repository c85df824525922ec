"""The alert RequestsFailing needs failed requests to show in `tallydb_request_problems_total`.

    failures_not_counted.py batch|impatient [--control]

Two nodes of three are down, and 40 transfers fail at the third. They are sent in batches, or by
clients that wait for 3 s. In the control they are sent one by one, by clients that wait for the answer.
"""

import re
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from lab import Lab, broken, holds, transfer, undecided
from steps import CONTROL

WAY = "plain" if CONTROL else sys.argv[1]

with Lab("--nodes", "3", "--memory-mib", "256") as lab:

    def counted() -> float:
        """The numerator of the alert."""
        pattern = r'^tallydb_request_problems_total\{.*code="(?:unavailable|clock_uncertain|outcome_unknown)".*\} (\S+)'
        return sum(map(float, re.findall(pattern, lab.ok("/metrics").decode(), re.MULTILINE)))

    def send(index: int) -> object:
        payment = transfer(f"t{index}", 1, 2, 1)
        if WAY == "batch":
            reply = lab.call(
                "/v1/transfers/batch", {"mode": ("independent", "ordered")[index % 2], "transfers": [payment]}
            )[1]
            return reply.get("results", [reply])[0].get("code")
        return lab.call("/v1/transfers", payment, timeout=3 if WAY == "impatient" else 30)[1].get("code")

    lab.open([1, 2], allow_negative=True)
    for node in 2, 3:
        lab.cli("lab kill", node)
    time.sleep(2)
    before = counted()
    codes = list(ThreadPoolExecutor(40).map(send, range(40)))
    if None in codes:
        undecided("a transfer was answered without a majority")
    time.sleep(7)
    rise = counted() - before
    print(f"40 transfers failed, as {set(codes)}. The counter rose by {rise:.0f}")
    if not rise:
        broken("every transfer failed, and none counts towards RequestsFailing")
    holds("the failures are counted")
