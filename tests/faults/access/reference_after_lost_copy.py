"""A tenant's payment whose reference a stranger has used too must get its receipt across a failover.

The payer's leaseholder is paused, so the gateway's first copy goes unanswered. --control pauses nothing.
"""

import signal
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from lab import Lab, broken, holds, transfer, undecided, until
from steps import CONTROL

with Lab("--secure", "--nodes", 3, "--zones", 3, "--memory-mib", 512) as lab:
    lab.open([1, 2, 1001, 1002], allow_negative=True)
    lab.place(1000, 2)
    lab.place(2000, 1)
    tenant = lab.ok("/v1/admin/tokens", {"name": "shop", "role": "app", "accounts": "1000-1999"})["token"]
    if not until(
        lambda: lab.call("/v1/transfers", transfer("first", 1001, 1002, 1, reference="first"), role=tenant)[0] == 200,
        10,
    ):
        undecided("the tenant cannot pay")
    for number in range(4):
        lab.ok("/v1/transfers", transfer(f"other-{number}", 1, 2, 1, reference=f"order-{number}"))

    def pay(number: int) -> Any:
        return lab.call(
            "/v1/transfers", transfer(f"own-{number}", 1001, 1002, 1, reference=f"order-{number}"), role=tenant
        )

    if not CONTROL:
        lab.signal(signal.SIGSTOP, 2)
    answers = list(ThreadPoolExecutor(4).map(pay, range(4)))
    lab.signal(signal.SIGCONT, 2)

print(answers)
if wrong := [reply for _, reply in answers if "could not be understood" in reply.get("detail", "")]:
    broken(str(wrong[0]))
if any(status != 200 for status, _ in answers):
    undecided("the failover outlasted the request")
holds("each payment got its receipt")
