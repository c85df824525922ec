"""A sweep must get through however busy its account is.

usage: sweep_starved_by_expiries.py [ROUND_TRIP_MS EXPIRIES_PER_SECOND] [--control]

A pool has holds that expire at a steady rate, and is swept into an account of another zone that others pay too. There
is no fault, and every clock is exact. With --control the holds expire an hour later.
"""

import http.client
import json
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from lab import Lab, broken, holds, transfer, undecided
from steps import CONTROL, Json

ROUND_TRIP, RATE = [int(it) for it in sys.argv[1:] if it.isdigit()] or (30, 500)
WORLD, BANK, POOL, SHOP = 1, 2, 1000, 1001
LEAD, SECONDS = 15 + RATE // 100, 13
links = threading.local()

with Lab("--nodes", 3, "--zones", 3, "--memory-mib", 1024, "--zone-rtt", f"{ROUND_TRIP}ms") as lab:

    def call(node: int, path: str, body: Json | None = None) -> tuple[int, bytes]:
        """As lab.call, on a connection that its thread keeps."""
        if not hasattr(links, "link"):
            links.link = http.client.HTTPConnection(lab.node(node)["http"], timeout=30)
        links.link.request(
            "POST" if body else "GET",
            path,
            json.dumps(body).encode() if body else None,
            {"Content-Type": "application/json"},
        )
        reply = links.link.getresponse()
        return reply.status, reply.read()

    lab.open([WORLD], allow_negative=True)
    lab.open([BANK, POOL, SHOP])
    lab.place(WORLD, 1)
    lab.place(POOL, 2)
    lab.ok("/v1/transfers", transfer("fund", WORLD, POOL, 10**6))
    first = time.monotonic() + LEAD

    def place(n: int) -> Any:
        lasts = first + n / RATE - time.monotonic() + 3600 * CONTROL
        return call(2, "/v1/holds", transfer(f"h{n}", POOL, SHOP, 1, expires_in_ms=max(1, int(lasts * 1000))))[0]

    with ThreadPoolExecutor(128) as pool:
        if set(pool.map(place, range(RATE * SECONDS))) != {200} or time.monotonic() > first - 0.5:
            undecided("the holds were not placed in time")
    for account, node in (BANK, 1), (POOL, 2):
        lab.ok("/v1/admin/lease", {"range": lab.range_of(account)["id"], "to": node})

    def pay_bank(delay: float) -> None:
        time.sleep(delay)
        while time.monotonic() < first + SECONDS:
            call(1, "/v1/transfers", transfer(f"t{delay}-{time.monotonic()}", WORLD, BANK, 1))
            time.sleep(delay / 4)

    time.sleep(max(0, first - time.monotonic()))
    payers = [threading.Thread(target=pay_bank, args=(n * ROUND_TRIP / 24_000,)) for n in range(24)]
    for it in payers:
        it.start()
    time.sleep(0.5)
    answers: list[str] = []
    sweep = transfer("payout", POOL, BANK, 10**9, up_to=True)
    while len(answers) < 2 and "committed" not in answers:
        start = time.monotonic()
        _, answer = lab.call("/v1/transfers", sweep, node=2)
        answers.append(answer.get("code") or answer["status"])
        print(f"the sweep: {answers[-1]} after {time.monotonic() - start:.2f} s")
    start = time.monotonic()
    plain, _ = lab.call("/v1/transfers", transfer("plain", WORLD, POOL, 1), node=2)
    print(f"then a plain credit to the pool: {plain} after {time.monotonic() - start:.2f} s")
    for it in payers:
        it.join()
    time.sleep(0.5)
    print("once no more holds expire, the sweep is", lab.call(f"/v1/accounts/{POOL}/transfers/payout")[1].get("status"))
    if "committed" in answers:
        holds("the sweep committed")
    broken(f"on a healthy cluster, a sweep got no outcome in two tries: {answers}")
