"""One payer in each of several ranges, each of which pays a neighbour in its own range again and again."""

from __future__ import annotations

import sys
import threading
import time
from typing import NamedTuple

from lab import Lab, transfer

CONTROL = "--control" in sys.argv


class Payment(NamedTuple):
    began: float
    took: float
    payer: int
    error: str | None


class Payers:
    def __init__(self, lab: Lab, ranges: int, gateway: int):
        self.payments: list[Payment] = []
        self.lab, self.gateway, self.over = lab, gateway, threading.Event()
        self.accounts = [10 * n for n in range(1, ranges + 1)]
        lab.open(self.accounts + [it + 1 for it in self.accounts], allow_negative=True)
        for account in self.accounts:
            lab.ok("/v1/admin/split", {"account": account})
        self.threads = [threading.Thread(target=self.pay, args=(it,), daemon=True) for it in self.accounts]

    def __enter__(self) -> Payers:
        for thread in self.threads:
            thread.start()
        return self

    def __exit__(self, *_: object) -> None:
        self.over.set()
        for thread in self.threads:
            thread.join()

    def pay(self, payer: int) -> None:
        while not self.over.wait(0.1):
            began = time.monotonic()
            status, reply = self.lab.call(
                "/v1/transfers", transfer(f"{payer}-{began}", payer, payer + 1, 1), node=self.gateway
            )
            error = None if status == 200 else str(reply.get("code", status))
            self.payments.append(Payment(began, time.monotonic() - began, payer, error))

    def stalls(self, since: float, over: float) -> dict[int, list[Payment]]:
        """For each payer, the payments from `since` on that failed, or took `over` seconds or more."""
        late = [it for it in self.payments if it.began >= since and (it.error or it.took >= over)]
        return {payer: [it for it in late if it.payer == payer] for payer in self.accounts}
