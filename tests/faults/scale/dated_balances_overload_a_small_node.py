"""An idle node of 128 MiB is asked for 100 balances through a business date. The limit is 1,000.

With --control it is asked for 20.
"""

import time

from lab import Lab, broken, holds, transfer
from steps import CONTROL

with Lab("--nodes", 1, "--memory-mib", 128) as lab:
    accounts = list(range(1, 101))
    lab.open(accounts, allow_negative=True)
    lab.ok("/v1/transfers", transfer("dated", 1, 2, 5, effective_at="2020-11-02T00:00:00Z"))
    for _ in range(20):
        status, reply = lab.call(
            "/v1/balances", {"accounts": accounts[: 20 if CONTROL else 100], "effective_through": "2020-11-04"}
        )
        if status != 429:
            holds(f"the answer is {status}")
        time.sleep(0.5)
    broken(f"20 tries in 10 s were all `{reply['code']}`, on an idle node")
