"""A node comes back with an empty disk. While it lacks replicas, `tallydb status` must not say that the cluster is
well.

With --control the node keeps its disk.
"""

import re
import shutil
import time

from lab import Lab, broken, holds, transfer, undecided, until
from steps import CONTROL

RANGES = 40

with Lab("--nodes", "3", "--zones", "3", "--memory-mib", "512", "--zone-rtt", "40ms") as lab:
    lab.open(range(1, RANGES + 2), allow_negative=True)
    for account in range(1, RANGES + 1):
        lab.ok("/v1/admin/split", {"account": account})
        lab.ok(
            "/v1/transfers/batch",
            {"transfers": [transfer(f"t{i}", account, account + 1, 1, metadata=f"{i:08}" * 1900) for i in range(200)]},
        )
    lab.cli("lab kill", 3)
    if not CONTROL:
        shutil.rmtree(f"{lab.dir}/data/node3")
    lab.cli("lab start", 3)

    def replicas(node: int) -> int:
        status, text = lab.call("/metrics", node=node)
        found = status == 200 and re.search(rb"^tallydb_replicas (\d+)", text, re.MULTILINE)
        return int(found[1]) if found else 0

    def look() -> bool:
        status, has, wanted = lab.cli("status"), replicas(3), replicas(1)
        is_ready: bool = lab.call("/readyz", node=3)[0] == 200
        if status.returncode == 0 and not is_ready and 0 < has < wanted:
            passes.append((time.monotonic(), has, wanted, status.stdout))
        return is_ready

    passes: list[tuple[float, int, int, str]] = []
    is_whole = until(look, 100)
    if passes:
        first, has, wanted, text = passes[0]
        print(text)
        broken(
            f"status succeeded {len(passes)} times in {passes[-1][0] - first:.1f} s, "
            f"from when node 3 had {has} of its {wanted} replicas"
        )
    if is_whole:
        holds("status did not succeed while replicas were missing")
    else:
        undecided("node 3 never became ready")
