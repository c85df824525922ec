"""Two pools have more holds than their leaseholder has room to index, and one hold of each has expired.

The pool that got no room then makes seven million payments. Its balance must still be read.
With --control the pools have half as many holds, which fit.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from lab import Lab, broken, holds, undecided
from pools import SHOP, fill
from steps import CONTROL

POOLS, PAYMENTS, BATCH = (1, 2), 7_000_000, 2000


def read(pool: int) -> tuple[float, int]:
    began = time.monotonic()
    status = lab.call(f"/v1/accounts/{pool}")[0]
    return round(time.monotonic() - began, 2), status


def pay(first: int) -> None:
    # The other pool's payment keeps its index in use.
    item = b'{"id":"p%08d","legs":[{"account":%d,"amount":-1},{"account":%d,"amount":1}]}'
    items = [item % (first, other, SHOP), *(item % (first + n, busy, SHOP) for n in range(BATCH))]
    lab.call("/v1/transfers/batch", b'{"transfers":[%s]}' % b",".join(items))


with Lab("--nodes", 1, "--zones", 1, "--memory-mib", 256) as lab:
    lab.open([*POOLS, SHOP], allow_negative=True)
    for it in POOLS:
        fill(lab, it, 90_000 if CONTROL else 180_000)
    time.sleep(2)
    other, busy = sorted(POOLS, key=read)
    with ThreadPoolExecutor(3) as clients:
        list(clients.map(pay, range(0, PAYMENTS, BATCH)))
    if (paid := int(lab.ok(f"/v1/accounts/{SHOP}")["balance"])) < PAYMENTS * 0.9:
        undecided(f"only {paid} payments committed")
    reads = [read(it) for it in POOLS]
    said = f"after {paid} payments, the reads' seconds and statuses were {reads}"
    (holds if all(status == 200 for _, status in reads) else broken)(said)
