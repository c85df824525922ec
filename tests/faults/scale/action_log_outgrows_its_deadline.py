"""With an archive, a page of the action log must still be answered once the log is long.

Three zones are 60 ms apart. 150,000 accounts are opened with a credit limit, which logs an action for each.
`request_timeout` is 1 s in place of 5 s, which stands for a log five times as long. With --control there is no archive.
"""

import glob
import sys
import time
from typing import Any

from lab import Lab, broken, holds, undecided, until

CONTROL, BATCHES, BATCH = "--control" in sys.argv, 150, 1000
archive = [] if CONTROL else ["--archive-after", "1s"]

with Lab(
    "--nodes",
    3,
    "--zones",
    3,
    "--zone-rtt",
    "60ms",
    "--memory-mib",
    1024,
    *archive,
    "--",
    "--request-timeout",
    "1s",
    "--cores",
    2,
) as lab:
    for batch in range(BATCHES):
        body = {"accounts": [{"id": 1 + batch * BATCH + id, "credit_limit": 500} for id in range(BATCH)]}

        def is_opened(body: object = body) -> bool:
            status, reply = lab.call("/v1/accounts/batch", body)
            return status == 200 and all("id" in it for it in reply["results"])

        until(is_opened, 30) or undecided("cannot open accounts")
    time.sleep(10)
    if not CONTROL and len(glob.glob(f"{lab.dir}/archive/*/history/*/*")) < 40:
        undecided("too little was archived")

    answers: dict[int, Any] = {}
    for node in 1, 2, 3:
        for _ in range(3):
            began = time.monotonic()
            status, reply = lab.call("/v1/actions?limit=10", node=node)
            answers.setdefault(node, []).append(status)
            print(f"node {node}: {status} after {time.monotonic() - began:.1f} s", reply.get("detail", ""))
    began = time.monotonic()
    print(f"the command: exit {lab.cli('actions', '--limit', 10).returncode} after {time.monotonic() - began:.1f} s")
    if lab.call("/v1/actions?limit=10&account=7")[0] != 200:
        undecided("the cluster does not serve")
    if never := [node for node, statuses in answers.items() if 200 not in statuses]:
        broken(f"nodes {never} never give the first 10 of {BATCHES * BATCH} actions: {answers}")
    holds(f"every node gives the first 10 of {BATCHES * BATCH} actions")
