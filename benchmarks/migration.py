#!/usr/bin/env python3
"""Measures how long the first payment after an upgrade waits, on books that an earlier release wrote.

    migration.py OLD NEW [--rate N] [--seconds N] [--joint N] [--nodes N]

OLD fills a lab with the standard mix, and with `--joint` transfers that have two debits. The lab is then started again
on OLD, for comparison, and on NEW. The CPU seconds are those of all nodes.
"""

import argparse
import json
import os
import subprocess
import tempfile
import time
import urllib.error
import urllib.request
from pathlib import Path
from typing import Any

ACCOUNTS, BATCH = 100_000, 5000
Json = dict[str, Any]


def run(binary: str, folder: str, *words: object) -> str:
    command = [binary, *map(str, words), "--dir", folder]
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout


def nodes(folder: str) -> list[Json]:
    found: list[Json] = json.loads(Path(folder, "lab.json").read_text())["nodes"]
    return found


def post(folder: str, path: str, body: Json) -> Json:
    """Sends it until it has an answer."""
    url, headers = f"http://{nodes(folder)[0]['http']}{path}", {"Content-Type": "application/json"}
    while True:
        try:
            with urllib.request.urlopen(urllib.request.Request(url, json.dumps(body).encode(), headers)) as reply:
                answer: Json = json.load(reply)
                return answer
        except urllib.error.HTTPError as error:
            if error.code == 409:
                return {"status": "id_conflict"}
            if error.code not in (429, 503, 504):
                raise


def transfer(id: str, amounts: dict[int, int]) -> Json:
    return {"id": id, "legs": [{"account": account, "amount": amount} for account, amount in amounts.items()]}


def joint(number: int) -> Json:
    payer = 1 + number % (ACCOUNTS - 2)
    return transfer(f"joint-{number}", {payer: -1, payer + 1: -1, ACCOUNTS: 2})


def cpu_seconds(folder: str) -> float:
    stats = [Path(f"/proc/{node['pid']}/stat").read_text().rsplit(")", 1)[1].split() for node in nodes(folder)]
    return sum(int(stat[11]) + int(stat[12]) for stat in stats) / os.sysconf("SC_CLK_TCK")


def first_payment(binary: str, folder: str, id: str) -> None:
    began = time.monotonic()
    run(binary, folder, "lab", "up")
    up, cpu = time.monotonic(), cpu_seconds(folder)
    status = post(folder, "/v1/transfers", transfer(id, {1: -1, 2: 1}))["status"]
    wait, more_cpu = time.monotonic() - up, cpu_seconds(folder) - cpu
    print(f"{id}: up after {up - began:.2f} s and {cpu:.1f} CPU seconds, at a load average of {os.getloadavg()[0]:.0f}")
    print(f"{id}: {status} after a further {wait:.2f} s and {more_cpu:.1f} CPU seconds")


def fill(old: str, folder: str, options: argparse.Namespace) -> None:
    run(old, folder, "lab", "up", "--nodes", options.nodes, "--zones", options.nodes, "--memory-mib", 1024)
    load = "--accounts", ACCOUNTS, "--rate", options.rate, "--seconds", options.seconds, "--no-reads", "--no-audits"
    print(run(old, folder, "bench", *load))
    for first in range(0, options.joint, BATCH):
        rest = [joint(number) for number in range(first, min(first + BATCH, options.joint))]
        while rest:
            results = post(folder, "/v1/transfers/batch", {"transfers": rest})["results"]
            rest = [it for it, result in zip(rest, results, strict=True) if result.get("status") != "committed"]
    print(len(json.loads(run(old, folder, "range", "list", "--json"))["ranges"]), "ranges")
    run(old, folder, "lab", "down")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("old")
    parser.add_argument("new")
    parser.add_argument("--rate", type=int, default=50_000)
    parser.add_argument("--seconds", type=int, default=60)
    parser.add_argument("--joint", type=int, default=0)
    parser.add_argument("--nodes", type=int, default=3)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        try:
            fill(options.old, folder, options)
            first_payment(options.old, folder, "restart")
            run(options.old, folder, "lab", "down")
            first_payment(options.new, folder, "upgrade")
            for number in range(0, options.joint, max(1, options.joint // 1000)):
                rival = transfer(f"joint-{number}", {joint(number)["legs"][1]["account"]: -1, ACCOUNTS: 1})
                assert post(folder, "/v1/transfers", rival)["status"] == "id_conflict", rival
        finally:
            run(options.new, folder, "lab", "down")


if __name__ == "__main__":
    main()
