#!/usr/bin/env python3
"""Times ordered batches, an audit's digest and `tallydb import`, on two new labs.

    benchmarks/moving_in.py target/release/tallydb [TRANSFERS]

One client sends batches of 1,000 over HTTP, one after another. Every answer is checked, and so are the
digest and the imported balances.
"""

import http.client
import json
import random
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

BINARY = sys.argv[1]
TRANSFERS = int(sys.argv[2]) if len(sys.argv) > 2 else 20_000
BATCH = 1000
BANK, EMPTY = 1, 2
USERS = range(3, 3 + TRANSFERS // 10)


def tallydb(*arguments: str) -> bytes:
    return subprocess.run([BINARY, *arguments], check=True, stdout=subprocess.PIPE).stdout


@contextmanager
def new_lab() -> Iterator[str]:
    with tempfile.TemporaryDirectory() as lab:
        tallydb("lab", "up", "--dir", lab)
        try:
            yield lab
        finally:
            tallydb("lab", "down", "--dir", lab)


def post(lab: str, path: str, body: object) -> tuple[Any, float]:
    """The answer, and the seconds that it took."""
    node = http.client.HTTPConnection(json.loads(Path(lab, "lab.json").read_text())["nodes"][0]["http"])
    text = json.dumps(body).encode()
    start = time.monotonic()
    node.request("POST", path, text, {"content-type": "application/json"})
    answer = node.getresponse().read()
    seconds = time.monotonic() - start
    return json.loads(answer), seconds


def time_batches(lab: str, name: str, payer: Callable[[], int]) -> None:
    times = []
    for first in range(0, TRANSFERS, BATCH):
        payers = [payer() for _ in range(BATCH)]
        payees = [next(it for it in random.sample(USERS, 2) if it != each) for each in payers]
        transfers = [
            {"id": f"{name} {first + i:09}", "legs": [{"account": a, "amount": -1}, {"account": b, "amount": 1}]}
            for i, (a, b) in enumerate(zip(payers, payees, strict=True))
        ]
        answer, seconds = post(lab, "/v1/transfers/batch", {"mode": "ordered", "transfers": transfers})
        wanted = ["declined" if each == EMPTY else "committed" for each in payers]
        assert [it["status"] for it in answer["results"]] == wanted
        stamps = [int(it["timestamp"]) for it in answer["results"]]
        assert stamps == sorted(set(stamps))
        times.append(seconds)
    print(f"{name}: {TRANSFERS / sum(times):,.0f}/s, median batch {statistics.median(times) * 1000:.0f} ms", flush=True)


def balances(lab: str) -> object:
    return post(lab, "/v1/balances", {"accounts": list(USERS[:60_000])})[0]["balances"]


def main() -> None:
    with new_lab() as old, tempfile.NamedTemporaryFile() as feed:
        for first in range(0, USERS.stop, 10_000):
            ids = range(first, min(first + 10_000, USERS.stop))
            post(old, "/v1/accounts/batch", {"accounts": [{"id": it, "allow_negative": it != EMPTY} for it in ids]})
        time_batches(old, "one payer", lambda: BANK)
        time_batches(old, "any payer", lambda: random.choice(USERS))
        time_batches(old, "0.2% declined", lambda: EMPTY if random.random() < 0.002 else random.choice(USERS))

        audit, seconds = post(old, "/v1/audits", {"digest": True})
        lines = tallydb("feed", "--dir", old, "--through", audit["timestamp"])
        changes = lines.count(b"\n")
        print(f"digest of {changes:,} changes: {seconds * 1000:.0f} ms", flush=True)
        Path(feed.name).write_bytes(lines)
        assert tallydb("digest", feed.name).decode().strip() == audit["digest"]

        with new_lab() as new:
            Path(feed.name).write_bytes(tallydb("export", "--dir", old))
            start = time.monotonic()
            tallydb("import", "--dir", new, feed.name)
            print(f"import: {changes / (time.monotonic() - start):,.0f} changes/s", flush=True)
            assert balances(new) == balances(old)


main()
