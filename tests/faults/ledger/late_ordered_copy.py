"""An ordered batch waits at a paused node, so its caller sends it to another, and gets an answer for each item. The
node then resumes.

    name       the first item pays a name that is opened only after that answer
    reversal   the first item reverses the second, so that nothing outside the batch has to happen

No item may commit after one that follows it. With --control, no copy goes to the paused node.
"""

import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from lab import Lab, broken, holds, transfer, until
from steps import CONTROL

with Lab("--nodes", 3, "--zones", 3, "--memory-mib", 256) as lab, ThreadPoolExecutor(1) as pool:
    lab.open([1, 2], allow_negative=True)
    lab.place(1, 2)
    first = (
        transfer("first", 2, 1, 700, reverses={"payer": 1, "id": "second"})
        if "reversal" in sys.argv
        else {"id": "first", "legs": [{"account": 2, "amount": -700}, {"name": "late", "amount": 700}]}
    )
    batch = "/v1/transfers/batch", {"mode": "ordered", "transfers": [first, transfer("second", 1, 2, 700)]}
    lab.signal(signal.SIGSTOP, 1)
    if not CONTROL:
        pool.submit(lambda: lab.call(*batch))
    time.sleep(3)
    results = lab.ok(*batch, node=2)["results"]
    print("the answer:", [it.get("code") or it["status"] for it in results])
    lab.ok("/v1/accounts", {"name": "late"}, node=2)
    lab.signal(signal.SIGCONT, 1)
    paths = "/v1/accounts/2/transfers/first", "/v1/accounts/1/transfers/second"
    until(lambda: all(lab.call(path, node=2)[0] == 200 for path in paths), 8)
    early, late = (lab.call(path, node=2)[1].get("timestamp") for path in paths)
    if early and late and int(early) > int(late):
        broken(
            f"the first item was {results[0].get('code')}, "
            f"and then committed {(int(early) - int(late)) / 1e6:.0f} ms after the second"
        )
    holds("the items committed in order" if early else "the first item never committed")
