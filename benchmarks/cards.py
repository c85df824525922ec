#!/usr/bin/env python3
"""Times a card's life, sweeps and reads by business date, as one account's history grows. Every answer is checked.

    tallydb lab up --dir D --nodes 3 --zones 3
    benchmarks/cards.py D 100000 1000000

With --library it also times them through the Python library, which must be installed.
"""

import argparse
import http.client
import json
import random
import statistics
import threading
import time
import uuid
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from datetime import date, timedelta
from pathlib import Path
from typing import Any

BANK, SHOP, CARD, FEES = 1, 2, 3, 4
FIRST_DAY, MIDDLE = date(2025, 1, 1), date(2025, 6, 30)
REPEATS, BATCH = 12, 5000
Json = dict[str, Any]


class Ledger:
    """One node, over HTTP, with a connection for each thread."""

    def __init__(self, address: str) -> None:
        self.address, self.local = address, threading.local()

    def call(self, path: str, body: Json | None = None) -> Json:
        """The answer to a request that must succeed."""
        if not hasattr(self.local, "link"):
            self.local.link = http.client.HTTPConnection(self.address)
        self.local.link.request("GET" if body is None else "POST", f"/v1/{path}", body and json.dumps(body))
        reply = self.local.link.getresponse()
        answer: Json = json.loads(reply.read())
        assert reply.status == 200, (path, answer)
        return answer

    def commit_all(self, transfers: list[Json]) -> None:
        """Sends a batch, and again whatever of it has no outcome."""
        while transfers:
            results = self.call("transfers/batch", {"transfers": transfers})["results"]
            assert all(result["status"] != "declined" for result in results)
            transfers = [it for it, result in zip(transfers, results, strict=True) if result["status"] != "committed"]


def move(payer: int, payee: int, amount: int, **more: object) -> Json:
    legs = [{"account": payer, "amount": -amount}, {"account": payee, "amount": amount}]
    return {"id": uuid.uuid4().hex, "legs": legs, **more}


def report(name: str, work: Callable[[int], object], wanted: object) -> None:
    took = []
    for number in range(REPEATS):
        began = time.perf_counter()
        answer = work(number)
        took.append(1000 * (time.perf_counter() - began))
        assert answer == wanted, (name, answer, wanted)
    print(f"  {name:40} p50 {statistics.median(took):6.1f} ms   max {max(took):6.1f} ms", flush=True)


def grow(ledger: Ledger, count: int) -> int:
    """Gives the shop entries of one cent, nine in ten of them dated in one year. Returns how many are by its middle."""

    def send(_: int) -> int:
        days = [FIRST_DAY + timedelta(random.randrange(365)) for _ in range(BATCH * 9 // 10)]
        dated = [move(BANK, SHOP, 1, effective_at=str(day)) for day in days]
        ledger.commit_all(dated + [move(BANK, SHOP, 1) for _ in range(BATCH - len(days))])
        return sum(day <= MIDDLE for day in days)

    with ThreadPoolExecutor(2) as pool:
        return sum(pool.map(send, range(count // BATCH)))


def time_cards(ledger: Ledger) -> None:
    call, holds = ledger.call, [move(CARD, FEES, 50, expires_in_ms=600_000) for _ in range(2 * REPEATS)]
    for hold in holds:
        call("holds", hold)

    def step(number: int, name: str, body: Json) -> object:
        return call(f"accounts/{CARD}/holds/{holds[number]['id']}/{name}", body)["status"]

    report("a plain transfer", lambda _: call("transfers", move(CARD, FEES, 1))["status"], "committed")
    report("a forced transfer", lambda _: call("transfers", move(CARD, FEES, 1, force=True))["status"], "committed")
    report("a capture with a tip", lambda n: step(REPEATS + n, "capture", {"amount": 60, "over": True}), "captured")
    report("an adjustment", lambda n: step(n, "adjust", move(CARD, FEES, 70)), "adjusted")
    report("a capture after an adjustment", lambda n: step(n, "capture", {"final": True}), "captured")
    report("a sweep", lambda _: call("transfers", move(CARD, FEES, 5, up_to=True))["amount"], "5")


def time_dates(ledger: Ledger, wanted: int) -> None:
    call, through = ledger.call, f"effective_through={MIDDLE}"

    def first_balance(query: str) -> object:
        return int(call(f"accounts/{SHOP}/entries?{through}{query}")["entries"][0]["balance"])

    report("a balance by date", lambda _: int(call(f"accounts/{SHOP}?{through}")["balance"]), wanted)
    report("100 entries by date", lambda _: first_balance(""), wanted)
    report("100 entries by date, oldest first", lambda _: first_balance("&order=oldest"), 1)
    report("an audit", lambda _: call("audits", {"at": None})["balanced"], wanted=True)
    report("an audit by date", lambda _: call("audits", {"effective_through": str(MIDDLE)})["balanced"], wanted=True)


def time_library(address: str, wanted: int) -> None:
    from tallydb import Client, Leg, Transfer, new_id

    def legs(amount: int) -> list[Leg]:
        return [Leg(CARD, -amount), Leg(FEES, amount)]

    with Client([address]) as client:
        client.place_hold(hold := Transfer(new_id(), legs(50)), timedelta(minutes=10))

        def adjust(number: int) -> object:
            return client.adjust_hold(CARD, hold.id, new_id(), legs=legs(51 + number)).decline

        report("library: an adjustment", adjust, None)
        report("library: a sweep", lambda _: client.transfer(Transfer(new_id(), legs(5), up_to=True)).amount, 5)
        report("library: a balance by date", lambda _: client.account(SHOP, effective_through=MIDDLE).balance, wanted)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("lab", type=Path, help="the directory of a new lab")
    parser.add_argument("sizes", type=int, nargs="+", help=f"rising numbers of entries, in multiples of {BATCH}")
    parser.add_argument("--library", action="store_true")
    args = parser.parse_args()
    node = json.loads((args.lab / "lab.json").read_text())["nodes"][0]
    ledger, size, by_middle = Ledger(node["http"]), 0, 0
    for account in (BANK, SHOP, CARD, FEES):
        ledger.call("accounts", {"id": account, "allow_negative": account == BANK})
    ledger.call("transfers", move(BANK, CARD, 10**9))
    for wanted in args.sizes:
        began = time.perf_counter()
        by_middle += grow(ledger, wanted - size)
        print(f"{wanted} entries, added at {(wanted - size) / (time.perf_counter() - began):.0f} a second", flush=True)
        # The node has closed the connection that lay idle meanwhile.
        ledger, size = Ledger(node["http"]), wanted
        time_cards(ledger)
        time_dates(ledger, by_middle)
        if args.library:
            time_library(node["grpc"], by_middle)


if __name__ == "__main__":
    main()
