"""A capture of the rest that races another capture of an expired hold must get the answer that its retry gets.

With --control, the other capture has been answered first.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from lab import Lab, broken, holds, transfer, undecided
from steps import CONTROL

with Lab("--nodes", "3", "--zones", "3", "--memory-mib", "256") as lab, ThreadPoolExecutor(2) as pool:
    lab.open([1, 2], allow_negative=True)
    pairs = []
    for n in range(60):
        path = f"/v1/accounts/1/holds/h{n}"
        lab.ok("/v1/holds", transfer(f"h{n}", 1, 2, 10, expires_in_ms=60_000))
        lab.ok(path + "/capture", {"id": f"part{n}", "amount": 4, "final": False})
        lab.ok(path + "/adjust", {"id": "shorter", "expires_in_ms": 1})
        time.sleep(0.02)
        other = pool.submit(lab.call, path + "/capture", {"amount": 10}, node=2)
        if CONTROL:
            other.result()
        first = lab.call(path + "/capture", {})
        other.result()
        again = lab.call(path + "/capture", {})
        if {first[0], again[0]} <= {409, 422}:
            pairs.append(tuple(body.get("reason") or body["code"] for _, body in (first, again)))

if changed := [pair for pair in pairs if pair[0] != pair[1]]:
    broken(f"{len(changed)} of {len(pairs)} retries got another answer: {set(changed)}")
if len(pairs) < 30:
    undecided(f"only {len(pairs)} captures were answered")
holds(f"all {len(pairs)} retries got their first answer: {set(pairs)}")
