"""Without `wait_ms`, a page of the feed that is full neither by count nor by size has everything that was acknowledged.

--control sends the transfers one by one.
"""

import time

from lab import Lab, broken, holds, transfer
from steps import CONTROL

LIMIT = 10

with Lab("--nodes", 1, "--zones", 1) as lab:
    lab.open([1, 2], allow_negative=True)
    transfers = [transfer(f"t{number}", 1, 2, 1) for number in range(50)]
    for batch in [[it] for it in transfers] if CONTROL else [transfers]:
        lab.ok("/v1/transfers/batch", {"mode": "ordered", "transfers": batch})
    time.sleep(1)
    cursor, sizes = "", list[int]()
    while (page := lab.ok(f"/v1/changes?limit={LIMIT}&cursor={cursor}"))["changes"]:
        cursor = page["cursor"]
        sizes.append(len(page["changes"]))

if any(size < LIMIT for size in sizes[:-1]):
    broken(f"with a limit of {LIMIT}, the pages had {sizes} changes")
holds(f"the pages had {sizes} changes")
