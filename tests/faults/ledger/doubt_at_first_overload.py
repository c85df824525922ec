"""A write that is only ever refused as overloaded must be `overloaded`, or be tried until its deadline.

Clients keep sweeping both the payer and the payee of some partly captured holds, and the rest of each hold is captured.
Such a capture first meets a conflict, and is worked out again. It then queues for each account in turn, and is refused
if it has to begin again after 1.2 s. The round trips between zones see to that, whatever the machine's speed. Each pair
of accounts has another number of sweepers, so the queues have many lengths.

There is no fault. A capture counts against the promise if it is `outcome_unknown` long before `request_timeout`.
--control names the amount that is left, under the same load, so that no capture has to be worked out again.
"""

import collections
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from lab import Lab, broken, holds, transfer, undecided
from steps import CONTROL

BANK, PAYERS, PAYEES, SINK = 1, 1000, 2000, 3000
PAIRS, HOLDS, SECONDS = 12, 240, 15
TIMEOUT, EARLY = 20, 5
done = threading.Event()


def path_of(n: int) -> str:
    return f"/v1/accounts/{PAYERS + n % PAIRS}/holds/h{n}"


def place(lab: Lab, pair: int) -> None:
    for n in range(pair, HOLDS, PAIRS):
        lab.ok("/v1/holds", transfer(f"h{n}", PAYERS + pair, PAYEES + pair, 100, expires_in_ms=3_600_000))
        lab.ok(f"{path_of(n)}/capture", {"id": f"h{n}/first", "amount": 40, "final": False})


def keep_sweeping(lab: Lab, account: int) -> None:
    while not done.is_set():
        lab.call("/v1/transfers", transfer(os.urandom(8).hex(), account, SINK, 1, up_to=True))


def capture(lab: Lab, n: int, start: float) -> tuple[str, float]:
    time.sleep(max(0, start + SECONDS * n / HOLDS - time.monotonic()))
    sent = time.monotonic()
    _, reply = lab.call(f"{path_of(n)}/capture", {"amount": 60} if CONTROL else {})
    return reply.get("code") or reply["status"], time.monotonic() - sent


with Lab("--nodes", 3, "--zones", 3, "--zone-rtt", "100ms", "--", "--request-timeout", f"{TIMEOUT}s") as lab:
    sweepers = {first + pair: 1 + pair // 2 for first in (PAYERS, PAYEES) for pair in range(PAIRS)}
    lab.open([BANK], allow_negative=True)
    lab.open([SINK, *sweepers])
    for account, node in (PAYERS, 1), (PAYEES, 2), (SINK, 3):
        lab.place(account, node)
    with ThreadPoolExecutor(HOLDS) as pool, ThreadPoolExecutor(sum(sweepers.values())) as background:
        list(pool.map(lambda it: lab.ok("/v1/transfers", transfer(f"fund{it}", BANK, it, 1_000_000)), sweepers))
        list(pool.map(lambda pair: place(lab, pair), range(PAIRS)))
        try:
            for account in collections.Counter(sweepers).elements():
                background.submit(keep_sweeping, lab, account)
            start = time.monotonic() + 2
            results = list(pool.map(lambda n: capture(lab, n, start), range(HOLDS)))
        finally:
            done.set()
    early = [(n, took) for n, (code, took) in enumerate(results) if code == "outcome_unknown" and took < EARLY]
    states = collections.Counter(lab.call(path_of(n))[1].get("status") for n, _ in early[:10])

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
    undecided("the sweeps overloaded nothing")
holds(f"{counts['overloaded']} captures were overloaded, and none gave up early in doubt")
