"""One pool has a client that voids its holds. Sixteen other pools only make plain payments, which need no index.

Together their holds are beyond the node's room. Nothing fails, so each void must be answered.
With --control the other pools have no holds.
"""

import itertools
import time
from concurrent.futures import ThreadPoolExecutor

from lab import Lab, broken, holds
from pools import SHOP, fill
from steps import CONTROL

OTHERS, HOLDS, BATCH = range(2, 18), 80_000, 2000
PAYMENT = b'{"id":"p%08d","legs":[{"account":%d,"amount":-1},{"account":%d,"amount":1}]}'


def pay() -> None:
    for first in itertools.takewhile(lambda _: time.monotonic() < end, itertools.count(0, BATCH)):
        for payer in OTHERS:
            items = b",".join(PAYMENT % (number, payer, SHOP) for number in range(first, first + BATCH))
            lab.call("/v1/transfers/batch", b'{"transfers":[%s]}' % items)
            time.sleep(0.02)


with Lab("--nodes", 1, "--zones", 1, "--memory-mib", 256) as lab, ThreadPoolExecutor() as threads:
    lab.open([1, *OTHERS, SHOP], allow_negative=True)
    for pool in [] if CONTROL else OTHERS:
        fill(lab, pool, 60_000)
    fill(lab, 1, HOLDS)
    end = time.monotonic() + 100
    paying = threads.submit(pay)
    numbers = itertools.takewhile(lambda _: time.monotonic() < end, range(HOLDS))
    answers = [lab.call(f"/v1/accounts/1/holds/{number}/void", {}) for number in numbers]
    paying.result()
    failed = [answer["code"] for status, answer in answers if status != 200]
    (broken if failed else holds)(f"of {len(answers)} voids, these failed: {failed}")
