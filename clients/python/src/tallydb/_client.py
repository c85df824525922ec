"""The blocking client."""

import queue
import time
from collections.abc import Iterable, Iterator, Sequence
from datetime import timedelta
from typing import Any, Self, TypeVar

from . import _calls as calls
from ._base import BaseClient
from ._errors import Error
from ._retries import Retries
from ._types import (
    Account,
    Audit,
    Entry,
    Leg,
    Moment,
    Receipt,
    RecordedHold,
    RecordedTransfer,
    Snapshot,
    Transfer,
)

T = TypeVar("T")


class Client(BaseClient):
    """A connection to a cluster. Make one for the process: it batches the requests of all threads.

    A request is retried, on another node if need be, until it has an answer or its time is up. A read
    without `at` sees every commit that has been acknowledged.
    """

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def open_account(self, id: int, *, currency: str = "USD", allow_negative: bool = False) -> None:
        """Opens an account. To find it open already, on the same terms, is no error."""
        self._run(calls.open_account(id, currency, allow_negative))

    def account(self, id: int, *, at: Moment | None = None) -> Account:
        """Reads an account, or raises `NotFound` if it did not exist at that moment."""
        return self._run(calls.account(id, at))

    def balances(self, ids: Iterable[int], *, at: Moment | None = None) -> Snapshot:
        """Reads up to 65,536 balances at one moment."""
        return self._run(calls.balances(ids, at))

    def statement(
        self, account: int, *, after: Moment | None = None, through: Moment | None = None
    ) -> Iterator[Entry]:
        """Goes through an account's entries, newest first, and fetches pages as it needs them."""
        return self._pages(calls.statement(account, after, through))

    def audit(self, *, at: Moment | None = None) -> Audit:
        """Sums every balance. It needs the role of an auditor or an admin."""
        return self._run(calls.audit(at))

    def transfer(self, transfer: Transfer) -> Receipt:
        """Commits or declines a transfer, once however often it is sent."""
        return self._run(calls.transfer(transfer))

    def find_transfer(self, payer: int, id: str) -> RecordedTransfer:
        """Looks a transfer up. `NotFound` says that it has no outcome yet, not that it never will."""
        return self._run(calls.find_transfer(payer, id))

    def place_hold(self, hold: Transfer, lifetime: timedelta) -> Receipt:
        """Sets a transfer's debits aside until it is captured or voided, or its lifetime is over."""
        return self._run(calls.place_hold(hold, lifetime))

    def capture_hold(self, payer: int, hold: str, *, legs: Sequence[Leg] = ()) -> Receipt:
        """Moves what a hold set aside: all of it, or only these legs. The rest is given back."""
        return self._run(calls.capture_hold(payer, hold, legs))

    def void_hold(self, payer: int, hold: str) -> Receipt:
        """Gives back what a hold set aside."""
        return self._run(calls.void_hold(payer, hold))

    def find_hold(self, payer: int, hold: str) -> RecordedHold:
        """Looks a hold up."""
        return self._run(calls.find_hold(payer, hold))

    def _pages(self, call: calls.Call[calls.Page[T]] | None) -> Iterator[T]:
        while call:
            page = self._run(call)
            yield from page.items
            call = page.next

    def _run(self, call: calls.Call[T]) -> T:
        retries = Retries(call.is_write, self._timeout)
        while isinstance(result := self._try(call, retries.seconds_left()), Error):
            time.sleep(retries.pause_after(result))
        return call.decode(result)

    def _try(self, call: calls.Call[T], timeout: float) -> Any:
        results: queue.SimpleQueue[Any] = queue.SimpleQueue()
        self._connection.send(call, timeout, results.put)
        try:
            return results.get(timeout=timeout)
        except queue.Empty:
            return self._connection.withdraw(call)
