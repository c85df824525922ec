#!/usr/bin/env python3
"""Floods a lab whose disks are slow, and counts how the transfers end. Founds the lab and removes it.

    benchmarks/flood.py CLIENTS ACCOUNTS SYNC_MS      such as 96 4000 200

Each client sends batches of 5,000 transfers over HTTP for 8 s, and rests for a second after a
refusal. The accounts lie in ten ranges, and never run out of money. TALLYDB names the binary
[target/release/tallydb].
"""
import json
import os
import random
import subprocess
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from http.client import HTTPConnection
from pathlib import Path

TALLYDB = os.environ.get("TALLYDB", "target/release/tallydb")
SECONDS = 8
BATCH = 5000
RANGES = 10


def lab(*args):
    subprocess.run([TALLYDB, "lab", *map(str, args)], check=True, stdout=subprocess.DEVNULL)


def post(address, path, body):
    connection = HTTPConnection(address)
    connection.request("POST", f"/v1/{path}", json.dumps(body), {"Content-Type": "application/json"})
    return json.load(connection.getresponse())


def transfer(name, accounts):
    payer, payee = random.sample(range(1, accounts + 1), 2)
    return {"id": name, "legs": [{"account": payer, "amount": -1}, {"account": payee, "amount": 1}]}


def flood(client, address, accounts, until):
    """One client's transfers, counted by how they ended."""
    random.seed(client)
    endings = Counter()
    while time.time() < until:
        batch = [transfer(f"{client}-{endings.total() + i}", accounts) for i in range(BATCH)]
        answer = post(address, "transfers/batch", {"transfers": batch})
        these = Counter(it.get("code") or it["status"] for it in answer.get("results", [answer] * BATCH))
        endings += these
        if these["overloaded"]:
            time.sleep(1)
    return endings


def main(clients, accounts, sync_ms):
    nodes = json.loads((Path(os.environ["TALLYDB_DIR"]) / "lab.json").read_text())["nodes"]
    addresses = [node["http"] for node in nodes]
    for cut in range(1, RANGES):
        post(addresses[0], "admin/split", {"account": accounts * cut // RANGES})
    for first in range(1, accounts + 1, BATCH):
        ids = range(first, min(first + BATCH, accounts + 1))
        post(addresses[0], "accounts/batch", {"accounts": [{"id": id, "allow_negative": True} for id in ids]})
    # Placement deals the leases out meanwhile.
    time.sleep(5)
    for node in nodes:
        lab("disk", node["id"], "--delay", f"{sync_ms}ms")

    until = time.time() + SECONDS
    with ProcessPoolExecutor(clients) as pool:
        floods = [pool.submit(flood, it, addresses[it % len(addresses)], accounts, until) for it in range(clients)]
        endings = sum((it.result() for it in floods), Counter())
    share = endings["outcome_unknown"] / endings.total()
    print(*(f"{ending}={count}" for ending, count in sorted(endings.items())), f"({share:.3%} unknown)")


if __name__ == "__main__":
    if len(sys.argv) != 4:
        sys.exit(__doc__)
    with tempfile.TemporaryDirectory() as work:
        os.environ["TALLYDB_DIR"] = f"{work}/lab"
        lab("up")
        try:
            main(*map(int, sys.argv[1:]))
        finally:
            lab("down")
