"""A sweep of an account whose holds keep expiring must get an outcome. No fault is made.

Zones are 20 ms apart. Account 100 has 7,000 holds, which expire evenly over 14 s. It is swept into account 5000, which
has another leaseholder and is being paid by others too. With --control, the holds last an hour.
"""

import http.client
import itertools
import json
import random
import threading
import time
from collections.abc import Callable

from lab import Lab, broken, holds, transfer, undecided
from steps import CONTROL, Json

POOL, BANK, PAYEE, NEIGHBOUR, HOLDS, SPREAD = 100, 1, 5000, 5001, 7000, 14


with Lab("--memory-mib", "512", "--zone-rtt", "20ms") as lab:
    lab.open([BANK, NEIGHBOUR], allow_negative=True)
    lab.open([POOL, 200, PAYEE])
    lab.place(PAYEE, 2)
    lab.place(POOL, 1)
    lab.ok("/v1/transfers", transfer("fund", BANK, POOL, 1_000_000))
    first_expiry, over = time.time() + 15, threading.Event()

    def connect(node: int) -> Callable[[str, Json], object]:
        link = http.client.HTTPConnection(lab.node(node)["http"], timeout=30)

        def call(path: str, body: Json | None = None) -> object:
            link.request(
                "POST" if body else "GET",
                path,
                json.dumps(body).encode() if body else None,
                {"Content-Type": "application/json"},
            )
            return json.loads(link.getresponse().read())

        return call

    def place(part: int) -> None:
        call = connect(1)
        for n in range(part, HOLDS, 40):
            life = 3600 if CONTROL else first_expiry + SPREAD * n / HOLDS - time.time()
            call("/v1/holds", transfer(f"h{n}", POOL, 200, 1, expires_in_ms=max(1, int(life * 1000))))

    def pay(part: int) -> None:
        call = connect(2)
        for n in itertools.takewhile(lambda _: not over.is_set(), itertools.count()):
            call("/v1/transfers", transfer(f"p{part}-{n}", NEIGHBOUR, PAYEE, 1))
            time.sleep(random.uniform(0, 0.02))

    placers = [threading.Thread(target=place, args=(part,)) for part in range(40)]
    for it in placers:
        it.start()
    for it in placers:
        it.join()
    if time.time() > first_expiry:
        undecided("the holds were not placed in time")
    time.sleep(first_expiry - time.time())
    payers = [threading.Thread(target=pay, args=(part,), daemon=True) for part in range(30)]
    for it in payers:
        it.start()
    time.sleep(1)
    statuses: list[int] = []
    while time.time() < first_expiry + SPREAD - 6:
        began = time.monotonic()
        status, reply = lab.call(
            "/v1/transfers", transfer(f"sweep{len(statuses)}", POOL, PAYEE, 10_000_000, up_to=True)
        )
        print(
            f"sweep: {status} {reply.get('status') if status == 200 else reply.get('code')} after "
            f"{time.monotonic() - began:.2f} s"
        )
        statuses.append(status)
        time.sleep(0.5)
    over.set()
    for it in payers:
        it.join()

if failures := sum(status != 200 for status in statuses):
    broken(f"{failures} of {len(statuses)} sweeps got no outcome from a healthy cluster")
holds(f"all {len(statuses)} sweeps committed")
