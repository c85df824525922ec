#!/usr/bin/env python3
"""Times names, tags, references and a tenant's calls through HTTP and SQL, on a fresh secure lab.

    tallydb lab up --dir LAB --secure --nodes 3 --zones 3 && benchmarks/lookups.py LAB ACCOUNTS

It opens that many named accounts, and makes ten transfers by name for each. Every transfer has a reference, its
customer's tag and one tag that all share. Every answer is checked. It needs psql.
"""

import http.client
import json
import random
import re
import ssl
import statistics
import subprocess
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

BATCH = 2000
SAMPLES = 60
LAB = json.loads((Path(sys.argv[1]) / "lab.json").read_text())
ACCOUNTS = int(sys.argv[2])


class Api:
    def __init__(self, token: str = LAB["tokens"]["admin"]) -> None:
        context = ssl.create_default_context(cafile=LAB["ca"])
        self.connection = http.client.HTTPSConnection(LAB["nodes"][0]["http"], context=context)
        self.headers = {"Authorization": f"Bearer {token}"}

    def __call__(self, path: str, body: object = None) -> Any:
        method, text = ("GET", None) if body is None else ("POST", json.dumps(body))
        self.connection.request(method, f"/v1/{path}", text, self.headers)
        return json.load(self.connection.getresponse())


def load(label: str, kind: str, count: int, item: Callable[[int], object]) -> None:
    def send(first: int) -> None:
        items = [item(number) for number in range(first, min(first + BATCH, count))]
        while items:
            results = Api()(f"{kind}/batch", {kind: items})["results"]
            assert all(it["status"] in ("created", "exists", "committed", 429, 503, 504) for it in results)
            items = [sent for sent, result in zip(items, results, strict=True) if "code" in result]

    start = time.monotonic()
    with ThreadPoolExecutor(3) as pool:
        list(pool.map(send, range(0, count, BATCH)))
    print(f"{count} {kind}, {label}: {count / (time.monotonic() - start):.0f} a second", flush=True)


def report(label: str, millis: list[float]) -> None:
    print(f"{label:42} median {statistics.median(millis):7.1f} ms, worst {max(millis):7.1f} ms", flush=True)


def measure(label: str, is_right: Callable[[int], bool], samples: int = SAMPLES) -> None:
    millis = []
    for customer in random.sample(range(ACCOUNTS), samples):
        start = time.monotonic()
        assert is_right(customer), label
        millis.append(1000 * (time.monotonic() - start))
    report(label, millis)


def measure_sql(label: str, query: str, rows: int, samples: int = SAMPLES) -> None:
    queries = "".join(f"SELECT count(*) FROM {query.format(n)};\n" for n in random.sample(range(ACCOUNTS), samples))
    url = f"postgresql://auditor:{LAB['tokens']['auditor']}@{LAB['nodes'][0]['pg']}/tallydb"
    output = subprocess.check_output(["psql", "-XAtq", url], input=f"\\timing on\n{queries}", text=True)
    assert re.findall(r"^\d+$", output, re.MULTILINE) == [str(rows)] * samples, output
    report(label, [float(millis) for millis in re.findall(r"Time: ([\d.]+)", output)])


def payment(number: int) -> object:
    customer = f"c/{number % ACCOUNTS:07}"
    legs = [{"name": customer, "amount": -1}, {"name": f"shop/{number % 100}", "amount": 1}]
    return {"id": f"t{number}", "legs": legs, "reference": f"r{number}", "tags": [customer, "all"]}


def pays(api: Api, key: str, payer: object, payee: object) -> bool:
    legs = [{key: payer, "amount": -1}, {key: payee, "amount": 1}]
    return bool(api("transfers", {"id": random.randbytes(8).hex(), "legs": legs})["status"] == "committed")


def compare_throughput() -> None:
    """The same transfers between shops, in turn by number, by name, and by number with a tag that all share."""

    def between_shops(prefix: str, way: str, number: int) -> object:
        shops = [(number % 100, -1), ((number + 1) % 100, 1)]
        legs = [{"amount": n} | ({"name": f"shop/{it}"} if way == "by name" else {"account": it}) for it, n in shops]
        return {"id": f"{prefix}{number}", "legs": legs} | ({"tags": ["hot"]} if way == "with one tag" else {})

    for run, way in enumerate(["by number", "by name", "with one tag"] * 3):
        load(way, "transfers", 100_000, partial(between_shops, f"{run}-", way))


def main() -> None:
    load("shops", "accounts", 100, lambda n: {"id": n, "name": f"shop/{n}"})
    load("with a name and a limit", "accounts", ACCOUNTS, lambda n: {"name": f"c/{n:07}", "credit_limit": 100})
    load("with a reference and two tags", "transfers", 10 * ACCOUNTS, payment)
    api = Api()
    tenant = Api(api("admin/tokens", {"name": "tenant", "role": "app", "accounts": "0-99"})["token"])
    measure("open by name", lambda n: api("accounts", {"name": f"new/{n}"})["status"] == "created")
    measure("transfer by number", lambda _: pays(api, "account", 1, 2))
    measure("transfer by name", lambda _: pays(api, "name", "shop/1", "shop/2"))
    measure("a tenant's transfer by name", lambda _: pays(tenant, "name", "shop/1", "shop/2"))
    measure("account by name", lambda n: api(f"accounts?name=c/{n:07}")["balance"] == "-10")
    measure("100 accounts by prefix", lambda n: len(api(f"accounts?prefix=c/{n // 100:05}")["accounts"]) == 100)
    measure("a tenant's 100 accounts, among all names", lambda _: len(tenant("accounts")["accounts"]) == 100, 5)
    measure("transfer by reference", lambda n: api(f"transfers?reference=r{n}")["id"] == f"t{n}")
    measure("10 transfers by tag", lambda n: len(api(f"transfers?tag=c/{n:07}")["transfers"]) == 10)
    measure("100 transfers by the shared tag", lambda _: len(api("transfers?tag=all")["transfers"]) == 100)
    measure("audit of 1,000 by prefix", lambda n: api("audits", {"prefix": f"c/{n // 1000:04}"})["accounts"] == 1000)
    measure("audit of all by prefix", lambda _: api("audits", {"prefix": "c/"})["accounts"] == ACCOUNTS, 3)
    compare_throughput()
    measure_sql("SQL by name", "accounts WHERE name = 'c/{:07}'", 1)
    measure_sql("SQL by reference", "transfers WHERE reference = 'r{}' AND status = 'committed'", 1)
    measure_sql("SQL by tag", "tagged_transfers WHERE tag = 'c/{:07}'", 10)


if __name__ == "__main__":
    main()
