"""Administrators give orders and their opposites with short timeouts while nodes fail, and send old ones again.
Each token, and one node's duty, must always be as the latest new order left it.

With --control, an old order is sent again under a new id. That must be noticed.
"""

import random
import sys
import threading
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from typing import Any

from lab import Lab, broken, holds, undecided, until
from upsets import insist, upset

# --control gains proof that the check can fail; there is nothing to measure. It is off because it
# plants the error. Use it after changing the check. No journal entry covers it.
IS_CONTROL = sys.argv[1:] == ["--control"]
REMEMBERED_ORDERS = 100

Order = tuple[str, dict[str, Any]]


@dataclass
class Subject:
    """A token's name or a node, with the orders that turn it on and off."""

    on: Order
    off: Order
    is_on: Callable[[], bool]


def token(lab: Lab, name: str) -> Subject:
    return Subject(
        ("/v1/admin/tokens", {"name": name, "role": "app"}),
        ("/v1/admin/tokens/revoke", {"name": name}),
        lambda: any(it["name"] == name for it in insist(lab, "/v1/admin/tokens")["tokens"]),
    )


def duty(lab: Lab, node: int) -> Subject:
    return Subject(
        ("/v1/admin/decommission", {"node": node}),
        ("/v1/admin/recommission", {"node": node}),
        lambda: bool(insist(lab, "/v1/nodes")["nodes"][node - 1]["duty"] == "decommission"),
    )


def deliver(lab: Lab, order: Order, counts: Counter[str]) -> None:
    def is_settled() -> bool:
        status, _ = lab.call(*order, node=random.randint(1, 5), timeout=random.choice([0.02, 0.1, 5]))
        counts[str(status)] += 1
        return status not in (0, 429, 503, 504)

    if not until(is_settled, 120):
        undecided(f"{order} was never answered")


def administer(lab: Lab, subject: Subject, is_over: threading.Event) -> Counter[str]:
    counts: Counter[str] = Counter()
    sent: list[Order] = []
    while not is_over.is_set():
        should_be_on = random.random() < 0.5
        path, body = subject.on if should_be_on else subject.off
        sent.append((path, {**body, "id": str(len(sent))}))
        deliver(lab, sent[-1], counts)
        path, body = random.choice(sent[-REMEMBERED_ORDERS:])
        deliver(lab, (path, {**body, "id": f"copy {len(sent)}"} if IS_CONTROL else body), counts)
        counts["right" if subject.is_on() == should_be_on else "wrong"] += 1
    return counts


def main() -> None:
    with Lab("--secure", "--memory-mib", "256") as lab, ThreadPoolExecutor(4) as pool:
        lab.open(range(1, 21))
        is_over = threading.Event()
        subjects = [duty(lab, 5), *(token(lab, f"till{n}") for n in range(3))]
        administrators = [pool.submit(administer, lab, subject, is_over) for subject in subjects]
        try:
            faults = upset(lab, list(range(1, 21)))
        finally:
            is_over.set()
        counts = sum((it.result() for it in administrators), Counter[str]())
    if not counts["right"] or not counts["0"]:
        undecided(f"no answer was lost: {dict(counts)}")
    is_wrong = counts["wrong"] > 0 or counts["400"] > 0
    (holds if is_wrong == IS_CONTROL else broken)(f"through {faults} faults: {dict(counts)}")


if __name__ == "__main__":
    main()
