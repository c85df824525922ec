#!/usr/bin/env python3
"""Times statements of 100 entries in large books. It needs a fresh lab, and checks every answer.

    tallydb lab up --dir D && benchmarks/statements.py D 1000000

The books are those of trial_balance.py, with this many accounts. The entries of some more wallets are spread
evenly through all their history. Each statement is of a wallet that no earlier one has read.
"""

import argparse
import json
import statistics
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from datetime import timedelta
from functools import partial
from pathlib import Path

from cards import Json, Ledger, move
from trial_balance import FIRST_DAY, load, open_accounts, pay, send

BANK, ENTRIES, OPENING, REPEATS = 1, 100, 5000, 20
MONTH = "effective_after=2025-02-28&effective_through=2025-03-31"
KINDS = {
    "by commit time": "after={after}",
    "by commit time, with details": "after={after}&details=true",
    "the same, oldest first": "after={after}&details=true&order=oldest",
    "by business date, with details": f"{MONTH}&details=true",
    "the same by date, oldest first": f"{MONTH}&details=true&order=oldest",
}
WALLETS = range(2, 2 + REPEATS * len(KINDS))


def spending(wallet: int, number: int) -> Json:
    day = FIRST_DAY.replace(month=3) + timedelta(31 * number // ENTRIES)
    return move(wallet, BANK, 1, effective_at=day.isoformat(), metadata={"till": number})


def measure(ledger: Ledger, label: str, query: str, wallets: range) -> None:
    took = []
    for wallet in wallets:
        began = time.perf_counter()
        page = ledger.call(f"accounts/{wallet}/entries?{query}")
        took.append(1000 * (time.perf_counter() - began))
        assert (int(page["opening"]), int(page["closing"]), page["next"]) == (OPENING, OPENING - ENTRIES, None)
        assert sorted(int(it["balance"]) for it in page["entries"]) == list(range(OPENING - ENTRIES, OPENING))
        assert all(len(it.get("legs", [])) == (2 if "details" in query else 0) for it in page["entries"])
    print(f"  {label:34} median {statistics.median(took):6.1f} ms, worst {max(took):6.1f} ms", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("lab", type=Path)
    parser.add_argument("accounts", type=int)
    parser.add_argument("--transfers", type=int, default=10, help="for each account")
    parser.add_argument("--processes", type=int, default=12)
    args = parser.parse_args()
    nodes = [node["http"] for node in json.loads((args.lab / "lab.json").read_text())["nodes"]]
    ledger, share = Ledger(nodes[0]), args.accounts * args.transfers // ENTRIES
    send(nodes[0], "accounts", [{"id": it, "allow_negative": it == BANK} for it in [BANK, *WALLETS]])
    ledger.commit_all([move(BANK, wallet, OPENING, effective_at="2025-02-01") for wallet in WALLETS])
    after = ledger.call(f"accounts/{BANK}")["timestamp"]
    with ProcessPoolExecutor(args.processes) as pool:
        load(pool, partial(open_accounts, nodes), range(args.accounts), Counter())
        for number in range(ENTRIES):
            send(nodes[0], "transfers", [spending(wallet, number) for wallet in WALLETS])
            load(pool, partial(pay, nodes, args.accounts), range(number * share, (number + 1) * share), Counter())
    ledger = Ledger(nodes[0])
    for place, (label, query) in enumerate(KINDS.items()):
        measure(ledger, label, query.format(after=after), WALLETS[place :: len(KINDS)])


if __name__ == "__main__":
    main()
