"""A consumer of the whole feed must get a page from a cluster with many ranges, although its node has 64 other consumers.

Those follow one quiet account each. Zones are 10 ms apart, so that 2,000 ranges do what several thousand would at 2 ms.
"""
import threading, time
from concurrent.futures import ThreadPoolExecutor

from lab import Lab, broken, holds, transfer, undecided, until

RANGES, NEIGHBOURS = 2000, 64

with Lab("--nodes", "3", "--zones", "3", "--zone-rtt", "10ms", "--memory-mib", "1024") as lab:
    lab.open([1, 2], allow_negative=True)
    split = lambda account: until(lambda: lab.call("/v1/admin/split", {"account": account})[0] == 200, 60)
    with ThreadPoolExecutor(100) as pool:
        if not all(pool.map(split, [10 + it * 577 % RANGES for it in range(RANGES)])):
            undecided("the ranges were not made")

    def poll(id):
        paid = int(lab.ok("/v1/transfers", transfer(id, 1, 2, 1))["timestamp"])
        began = time.monotonic()
        status, page = lab.call(f"/v1/changes?since={paid - 1}&limit=1", timeout=60)
        print(f"{status} {page.get('code', '')} after {time.monotonic() - began:.1f} s", flush=True)
        return status == 200

    print("alone: ", end="")
    if not poll("alone"):
        undecided("no page even with no other consumer")
    done = threading.Event()

    def follow_one_account():
        while not done.is_set():
            now = lab.call("/v1/clock")[1].get("earliest")
            lab.call(f"/v1/changes?since={now}&first_account=5&last_account=5&wait_ms=60000", timeout=90)

    [threading.Thread(target=follow_one_account, daemon=True).start() for _ in range(NEIGHBOURS)]
    time.sleep(2)
    print(f"beside {NEIGHBOURS} idle consumers:")
    served = any(poll(f"beside-{it}") for it in range(3))
    done.set()
    if served:
        holds("the consumer got its page")
    broken("the consumer makes no progress, although the cluster is well")
