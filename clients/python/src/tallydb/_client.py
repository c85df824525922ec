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
    ChangePage,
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
        self,
        account: int,
        *,
        after: Moment | None = None,
        through: Moment | None = None,
        oldest_first: bool = False,
        details: bool = False,
    ) -> Iterator[Entry]:
        """Goes through an account's entries, newest first by default, and fetches pages as it needs them.

        With `details`, each entry has its transfer's metadata, reference and effective date.
        """
        return self._pages(calls.statement(account, after, through, oldest_first, details))

    def changes(
        self,
        *,
        after: Moment | None = None,
        first_account: int | None = None,
        last_account: int | None = None,
    ) -> Iterator[ChangePage]:
        """Follows the change feed for ever, by default from the start of the books.

        If nothing changes, an empty page comes every second. Consumers can share the work by giving
        spans of accounts that do not overlap.
        """
        return self._pages(calls.changes(after, first_account, last_account))

    def audit(self, *, at: Moment | None = None) -> Audit:
        """Sums every balance. It needs the role of an auditor or an admin."""
        return self._run(calls.audit(at))

    def transfer(self, transfer: Transfer) -> Receipt:
        """Commits or declines a transfer, once however often it is sent."""
        return self._run(calls.transfer(transfer))

    def transfer_many(self, transfers: Iterable[Transfer]) -> list[Receipt | Error]:
        """Sends transfers side by side, in no particular order, as one thread for each would.

        The list has each one's receipt, or the error that `transfer` would have raised.
        """
        pending = [
            (index, calls.transfer(it), Retries(True, self._timeout)) for index, it in enumerate(transfers)
        ]
        outcomes: list[Any] = [None] * len(pending)
        while pending:
            tries = [(*each, self._start(each[1], each[2])) for each in pending]
            pending, pause = [], 0.0
            for index, call, retries, results in tries:
                result = self._finish(call, retries, results)
                try:
                    if isinstance(result, Error):
                        pause = max(pause, retries.pause_after(result))
                        pending.append((index, call, retries))
                    else:
                        outcomes[index] = call.decode(result)
                except Error as error:
                    outcomes[index] = error
            time.sleep(pause)
        return outcomes

    def transfer_atomically(self, transfers: Iterable[Transfer]) -> list[Receipt]:
        """Commits all of up to 1,000 transfers or declines all. What one credits, a later one may spend."""
        return self._run(calls.transfer_atomically(transfers))

    def find_transfer(self, payer: int, id: str) -> RecordedTransfer:
        """Looks a transfer up under any account that it debits.

        `NotFound` says that it has no outcome yet, not that it never will.
        """
        return self._run(calls.find_transfer(payer, id))

    def find_transfer_by_reference(self, reference: str) -> RecordedTransfer:
        """Finds the transfer that committed with this reference."""
        return self._run(calls.find_transfer_by_reference(reference))

    def place_hold(self, hold: Transfer, lifetime: timedelta) -> Receipt:
        """Sets a transfer's debits aside until it is captured or voided, or its lifetime is over.

        Placing a hold again does not extend it: the receipt's `expires_at` stays as it was.
        """
        return self._run(calls.place_hold(hold, lifetime))

    def capture_hold(
        self, payer: int, hold: str, *, id: str | None = None, legs: Sequence[Leg] = (), final: bool = True
    ) -> Receipt:
        """Moves all that is left of a hold, or only these legs.

        A final capture gives the rest back. Any other keeps it held, and needs an `id`, which makes the
        capture a transfer of the payer's.
        """
        return self._run(calls.capture_hold(payer, hold, id, legs, final))

    def void_hold(self, payer: int, hold: str) -> Receipt:
        """Gives back what is left of a hold."""
        return self._run(calls.void_hold(payer, hold))

    def find_hold(self, payer: int, hold: str) -> RecordedHold:
        """Looks a hold up under any account that it debits."""
        return self._run(calls.find_hold(payer, hold))

    def find_hold_by_reference(self, reference: str) -> RecordedHold:
        """Finds the hold that was placed with this reference."""
        return self._run(calls.find_hold_by_reference(reference))

    def holds(self, account: int) -> Iterator[RecordedHold]:
        """Goes through the holds that are in force against an account, newest first."""
        return self._pages(calls.holds(account))

    def _pages(self, call: calls.Call[calls.Page[T]] | None) -> Iterator[T]:
        while call:
            page = self._run(call)
            yield from page.items
            call = page.next

    def _run(self, call: calls.Call[T]) -> T:
        retries = Retries(call.is_write, self._timeout)
        while isinstance(result := self._finish(call, retries, self._start(call, retries)), Error):
            time.sleep(retries.pause_after(result))
        return call.decode(result)

    def _start(self, call: calls.Call[T], retries: Retries) -> queue.SimpleQueue[Any]:
        """Starts one try, whose result will arrive in the queue."""
        results: queue.SimpleQueue[Any] = queue.SimpleQueue()
        self._connection.send(call, retries.seconds_left(), results.put)
        return results

    def _finish(self, call: calls.Call[T], retries: Retries, results: queue.SimpleQueue[Any]) -> Any:
        try:
            return retries.judge(results.get(timeout=retries.seconds_left()))
        except queue.Empty:
            return self._connection.withdraw(call)
