#!/usr/bin/env python3
"""Freezes one payers' node after another while one merchant is paid, and counts what each node refuses.

    benchmarks/frozen_payer.py --nodes 25 --rate 20000

It founds a lab and removes it. The merchant's leaseholder is never frozen. Flags after `--` go to `tallydb bench`.
TALLYDB names the binary [target/release/tallydb].
"""

import argparse
import json
import os
import re
import subprocess
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from http.client import HTTPConnection
from pathlib import Path
from typing import Any
from urllib.request import urlopen

TALLYDB = os.environ.get("TALLYDB", "target/release/tallydb")
REFUSALS = re.compile(r'^tallydb_overloads_total\{.*reason="(\w+)".*\} (\d+)', re.MULTILINE)


def tallydb(*args: object) -> str:
    return subprocess.run([TALLYDB, *map(str, args)], check=True, stdout=subprocess.PIPE, text=True).stdout


def refusals(node: dict[str, Any]) -> Counter[str]:
    with urlopen(f"http://{node['http']}/metrics") as page:
        return +Counter({reason: int(count) for reason, count in REFUSALS.findall(page.read().decode())})


def ranges_by_load(node: dict[str, Any]) -> list[dict[str, Any]]:
    with urlopen(f"http://{node['http']}/console/overview") as page:
        return sorted((it for it in json.load(page)["ranges"] if it["load"]), key=lambda it: -it["load"])


def keep_reading(node: dict[str, Any], account: str, until: float) -> Counter[int]:
    """Counts the statuses of strong reads, made one after another."""
    connection, statuses = HTTPConnection(node["http"]), Counter[int]()
    while time.time() < until:
        connection.request("GET", f"/v1/accounts/{account}")
        response = connection.getresponse()
        response.read()
        statuses[response.status] += 1
    return statuses


def main(args: argparse.Namespace) -> None:
    nodes = json.loads((Path(os.environ["TALLYDB_DIR"]) / "lab.json").read_text())["nodes"]
    mix = ["--workload", "hot-payee", "--accounts", args.accounts, "--ranges", 2 * args.nodes, "--seed", 1]
    mix += ["--no-audits", "--quiet"]
    tallydb("bench", *mix, "--rate", 100, "--seconds", 5)
    load = [*mix, "--rate", args.rate, "--no-reads", "--seconds", 3 * args.freezes + 5, "--json", *args.flags]
    before, frozen = {node["id"]: refusals(node) for node in nodes}, list[int]()
    with subprocess.Popen([TALLYDB, "bench", *map(str, load)], stdout=subprocess.PIPE) as bench:
        time.sleep(4)
        merchant = ranges_by_load(nodes[0])[0]
        home, until = nodes[merchant["leader"] - 1], time.time() + 3 * args.freezes
        with ThreadPoolExecutor(args.readers + 1) as pool:
            reads = [pool.submit(keep_reading, home, merchant["hottest"], until) for _ in range(args.readers)]
            while time.time() < until - 2:
                busiest, *others = ranges_by_load(home)
                payers = [it["leader"] for it in others if it["leader"] not in (None, busiest["leader"], home["id"])]
                # The merchant's fellow replicas and the other nodes take turns.
                is_fellow = len(frozen) % 2 == 1
                frozen.append(min(payers, key=lambda it: ((it in busiest["voters"]) != is_fellow, frozen.count(it))))
                tallydb("lab", "pause", frozen[-1])
                time.sleep(1)
                tallydb("lab", "resume", frozen[-1])
                time.sleep(2)
        result = json.loads(bench.communicate()[0])
    print(f"the merchant was on node {home['id']} of {merchant['voters']}, and {frozen} were frozen in turn")
    print({name: result[name] for name in ("committed", "failures", "verified")})
    print("the merchant's reads, by status:", dict(sum((it.result() for it in reads), Counter[int]())))
    for node in nodes:
        if refused := refusals(node) - before[node["id"]]:
            print(f"node {node['id']} refused {dict(refused)}")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--nodes", type=int, default=25)
    parser.add_argument("--memory-mib", type=int, default=4096)
    parser.add_argument("--accounts", type=int, default=100_000)
    parser.add_argument("--rate", type=int, default=20_000, help="credits a second")
    parser.add_argument("--readers", type=int, default=8, help="clients that keep reading the merchant")
    parser.add_argument("--freezes", type=int, default=5)
    parser.add_argument("flags", nargs="*")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        os.environ["TALLYDB_DIR"] = folder
        try:
            tallydb("lab", "up", "--nodes", arguments.nodes, "--memory-mib", arguments.memory_mib)
            main(arguments)
        finally:
            tallydb("lab", "down")
