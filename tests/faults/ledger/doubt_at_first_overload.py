"""A write that is only ever refused as overloaded must be `overloaded`, or be tried until its deadline.

One account is flooded with transfers. Meanwhile the rest of each of its partly captured holds is captured. There is no
fault. A capture counts against the promise if it is `outcome_unknown` long before `request_timeout`. --control names
the amount that is left, under the same flood, so that no capture has to be worked out again.
"""

import collections
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from lab import Lab, broken, holds, transfer, undecided
from steps import CONTROL

PAYER, PAYEE, HOLDS, SECONDS = 10, 2000, 1500, 15
TIMEOUT, EARLY = 20, 5
done = threading.Event()


def place(lab: Lab, n: int) -> None:
    lab.ok("/v1/holds", transfer(f"h{n}", PAYER, PAYEE, 100, expires_in_ms=3_600_000))
    lab.ok(f"/v1/accounts/{PAYER}/holds/h{n}/capture", {"id": f"h{n}/first", "amount": 40, "final": False})


def flood(lab: Lab, sender: int) -> None:
    for batch in range(200):
        if not done.is_set():
            transfers = [transfer(f"t{sender}-{batch}-{n}", PAYER, PAYEE, 1) for n in range(16_000)]
            lab.call("/v1/transfers/batch", {"transfers": transfers}, node=2 + sender % 2, timeout=60)


def capture(lab: Lab, n: int, start: float) -> tuple[str, float]:
    time.sleep(max(0, start + SECONDS * n / HOLDS - time.monotonic()))
    sent = time.monotonic()
    _, reply = lab.call(f"/v1/accounts/{PAYER}/holds/h{n}/capture", {"amount": 60} if CONTROL else {})
    return reply.get("code") or reply["status"], time.monotonic() - sent


with Lab(
    "--nodes", 3, "--zones", 3, "--zone-rtt", "100ms", "--memory-mib", 1024, "--", "--request-timeout", f"{TIMEOUT}s"
) as lab:
    lab.open([PAYER], allow_negative=True)
    lab.open([PAYEE])
    lab.place(PAYEE, 2)
    with ThreadPoolExecutor(100) as pool, ThreadPoolExecutor(6) as flooders:
        list(pool.map(lambda n: place(lab, n), range(HOLDS)))
        for sender in range(6):
            flooders.submit(flood, lab, sender)
        try:
            start = time.monotonic() + 2
            results = list(pool.map(lambda n: capture(lab, n, start), range(HOLDS)))
        finally:
            done.set()
    early = [(n, took) for n, (code, took) in enumerate(results) if code == "outcome_unknown" and took < EARLY]
    states = collections.Counter(lab.call(f"/v1/accounts/{PAYER}/holds/h{n}")[1].get("status") for n, _ in early[:10])

counts = collections.Counter(code for code, _ in results)
print("answers:", dict(counts))
if early:
    print(
        f"the quickest doubt took {min(took for _, took in early):.2f} s. "
        f"The first of those holds are now {dict(states)}"
    )
    broken(
        f"{len(early)} of {HOLDS} captures were outcome_unknown within {EARLY} s of a timeout of {TIMEOUT} s, "
        "with no fault"
    )
if not counts["overloaded"]:
    undecided("the flood overloaded nothing")
holds(f"{counts['overloaded']} captures were overloaded, and none gave up early in doubt")
