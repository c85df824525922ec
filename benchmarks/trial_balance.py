#!/usr/bin/env python3
"""Times a trial balance by class and business date as the books grow. It needs a fresh lab, and checks every answer.

    tallydb lab up --dir D && benchmarks/trial_balance.py D 100000 1000000

For each size, it opens named accounts up to that number, and makes ten transfers for each new one.
The accounts' numbers are scattered, as those that a cluster picks are. One transfer in five has a business date.
"""

import argparse
import http.client
import json
import random
import statistics
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from datetime import date, timedelta
from functools import partial
from pathlib import Path
from typing import Any

BATCH = 2000
FIRST_DAY = date(2025, 1, 1)
THROUGH = date(2025, 6, 30)
# Each class with the last of a hundred accounts that it has.
CLASSES = {"fees/": 0, "merchant/": 9, "wallet/": 99}


def call(node: str, path: str, body: object) -> Any:
    connection = http.client.HTTPConnection(node)
    connection.request("POST", f"/v1/{path}", json.dumps(body))
    return json.load(connection.getresponse())


def send(node: str, kind: str, items: list[dict[str, Any]]) -> None:
    while items:
        answer = call(node, f"{kind}/batch", {kind: items})
        results = answer.get("results", [answer] * len(items))
        assert all(it["status"] in ("created", "exists", "committed", 429, 503, 504) for it in results), results[0]
        items = [sent for sent, result in zip(items, results, strict=True) if "code" in result]
        time.sleep(0.1 if items else 0)


def id_of(number: int) -> int:
    return 2**52 + number * 0x9E3779B97F4A7C15 % 2**52


def class_of(number: int) -> str:
    return next(name for name, last in CLASSES.items() if number % 100 <= last)


def open_accounts(nodes: list[str], numbers: range) -> Counter[str]:
    accounts = [{"id": id_of(n), "name": f"{class_of(n)}{n}", "allow_negative": True} for n in numbers]
    send(random.choice(nodes), "accounts", accounts)
    return Counter(map(class_of, numbers))


def pay(nodes: list[str], accounts: int, numbers: range) -> Counter[tuple[str, bool]]:
    """Returns what it has added to each class, apart for what is dated up to THROUGH."""
    draw, transfers = random.Random(numbers.start), []
    totals: Counter[tuple[str, bool]] = Counter()
    for number in numbers:
        # A few accounts are paid far more often than the rest.
        payee, amount = int(accounts * draw.random() ** 4), draw.randrange(1, 10_000)
        legs = {(payee + draw.randrange(1, accounts)) % accounts: -amount, payee: amount}
        day = FIRST_DAY + timedelta(draw.randrange(365)) if number % 5 == 0 else None
        transfer = {"id": f"t{number}", "legs": [{"account": id_of(n), "amount": it} for n, it in legs.items()]}
        transfers.append(transfer | ({"effective_at": day.isoformat()} if day else {}))
        totals.update({(class_of(payee), bool(day and day <= THROUGH)): amount})
        totals.subtract({(class_of(next(iter(legs))), bool(day and day <= THROUGH)): amount})
    send(random.choice(nodes), "transfers", transfers)
    return totals


def load(pool: ProcessPoolExecutor, work: Callable[[range], Counter[Any]], numbers: range, sums: Counter[Any]) -> None:
    for part in pool.map(work, [numbers[first : first + BATCH] for first in range(0, len(numbers), BATCH)]):
        sums.update(part)


def measure(node: str, label: str, query: dict[str, object], field: str, wanted: object, runs: int) -> None:
    seconds = []
    for _ in range(runs):
        began = time.monotonic()
        answer = call(node, "audits", query)
        seconds.append(time.monotonic() - began)
        assert answer.get(field) == wanted, (answer, wanted)
    print(f"  {label:36} median {statistics.median(seconds):6.2f} s, worst {max(seconds):6.2f} s", flush=True)


def measure_all(node: str, counts: Counter[str], totals: Counter[tuple[str, bool]], runs: int) -> None:
    def groups(counted: list[bool]) -> list[dict[str, Any]]:
        sums = {name: sum(totals[name, it] for it in counted) for name in CLASSES}
        return [{"prefix": it, "accounts": counts[it], "totals": {"USD": str(sums[it])}} for it in CLASSES]

    dated: dict[str, object] = {"effective_through": THROUGH.isoformat()}
    now: dict[str, object] = {"effective_through": (date.today() + timedelta(2)).isoformat()}
    by_class: dict[str, object] = {"group_by_depth": 1}
    measure(node, "all accounts", {}, "totals", {"USD": "0"}, runs)
    measure(node, "by class", by_class, "groups", groups([True, False]), runs)
    measure(node, "by class, through a past day", by_class | dated, "groups", groups([True]), runs)
    measure(node, "by class, through a day yet to end", by_class | now, "groups", groups([True, False]), runs)
    wallets = groups([True])[-1]["totals"]
    measure(node, "one class, through a past day", {"prefix": "wallet/"} | dated, "totals", wallets, runs)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("lab", type=Path)
    parser.add_argument("sizes", type=int, nargs="+")
    parser.add_argument("--transfers", type=int, default=10, help="for each account")
    parser.add_argument("--processes", type=int, default=12)
    parser.add_argument("--runs", type=int, default=5)
    args = parser.parse_args()
    nodes = [node["http"] for node in json.loads((args.lab / "lab.json").read_text())["nodes"]]
    counts: Counter[str] = Counter()
    totals: Counter[tuple[str, bool]] = Counter()
    with ProcessPoolExecutor(args.processes) as pool:
        for before, size in zip([0, *args.sizes], args.sizes, strict=False):
            began, transfers = time.monotonic(), range(before * args.transfers, size * args.transfers)
            load(pool, partial(open_accounts, nodes), range(before, size), counts)
            load(pool, partial(pay, nodes, size), transfers, totals)
            print(f"{size} accounts and {transfers.stop} transfers, after {time.monotonic() - began:.0f} s", flush=True)
            measure_all(nodes[0], counts, totals, args.runs)


if __name__ == "__main__":
    main()
