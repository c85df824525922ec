#!/usr/bin/env python3
"""Gives accounts 1 to N a daily limit that no benchmark reaches, so that its cost can be timed.

Run it between two runs of `tallydb bench` on one lab. The first opens the accounts, and times them with no limits.
"""

import argparse
import json
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path

from cards import Ledger

PROCESSES, THREADS = 12, 24


def limit_all(node: str, accounts: range) -> None:
    ledger, body = Ledger(node), {"id": "daily", "daily_debits": str(10**18)}
    with ThreadPoolExecutor(THREADS) as pool:
        list(pool.map(lambda account: ledger.call(f"accounts/{account}/limits", body), accounts))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("lab", type=Path)
    parser.add_argument("accounts", type=int)
    args = parser.parse_args()
    nodes = [node["http"] for node in json.loads((args.lab / "lab.json").read_text())["nodes"]]
    shares = [range(1 + first, args.accounts + 1, PROCESSES) for first in range(PROCESSES)]
    with ProcessPoolExecutor(PROCESSES) as pool:
        list(pool.map(limit_all, nodes * PROCESSES, shares))


if __name__ == "__main__":
    main()
