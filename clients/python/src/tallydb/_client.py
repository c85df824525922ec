"""The blocking client."""

import queue
import time
from collections.abc import Iterable, Iterator, Sequence
from datetime import date, timedelta
from typing import Any, Self, TypeVar

from . import _calls as calls
from ._base import BaseClient
from ._errors import Error
from ._messages import LEFT_OUT
from ._retries import Retries
from ._types import (
    Account,
    Audit,
    ChangePage,
    Entry,
    Leg,
    Limits,
    Moment,
    Receipt,
    RecordedHold,
    RecordedTransfer,
    Snapshot,
    StatementPage,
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

    def open_account(
        self,
        id: int,
        *,
        currency: str = "USD",
        allow_negative: bool = False,
        credit_limit: int | None = None,
        metadata: str | None = None,
    ) -> None:
        """Opens an account. To find it open already, on the same terms, is no error."""
        self._run(calls.open_account(id, currency, allow_negative, credit_limit, metadata))

    def open_named_account(
        self,
        name: str,
        *,
        id: int | None = None,
        currency: str = "USD",
        allow_negative: bool = False,
        credit_limit: int | None = None,
        metadata: str | None = None,
    ) -> int:
        """The same for an account with a name. Returns its number, which by default the cluster picks."""
        return self._run(calls.open_named_account(name, id, currency, allow_negative, credit_limit, metadata))

    def account(
        self,
        id: int,
        *,
        at: Moment | None = None,
        effective_through: date | None = None,
        details: bool = False,
    ) -> Account:
        """Reads an account, or raises `NotFound` if it did not exist at that moment.

        Here and in other reads, `effective_through` counts only the transfers dated up to that day.
        With `details`, the account has its name and metadata.
        """
        return self._run(calls.account(id, at, effective_through, details))

    def find_account(self, name: str, *, at: Moment | None = None) -> Account:
        """Reads the account that has this name."""
        return self._run(calls.find_account(name, at))

    def accounts(self, prefix: str) -> Iterator[Account]:
        """Goes through the accounts whose names begin with this prefix, in order of name."""
        return self._pages(calls.accounts(prefix))

    def freeze_account(self, account: int, id: str) -> Receipt:
        """Has the account decline transfers. Like each change below, it happens once for its `id`."""
        return self._run(calls.change_account("freeze_account", account, id))

    def unfreeze_account(self, account: int, id: str) -> Receipt:
        """Ends a freeze. That takes a role as high as any that set or repeated it."""
        return self._run(calls.change_account("unfreeze_account", account, id))

    def close_account(self, account: int, id: str, *, sweep_to: int | None = None) -> Receipt:
        """Closes an account for good. It must be empty, unless its balance is to move to `sweep_to`."""
        return self._run(calls.close_account(account, id, sweep_to))

    def set_credit_limit(self, account: int, id: str, credit_limit: int) -> Receipt:
        """Sets how far below zero the account may go."""
        return self._run(calls.set_credit_limit(account, id, credit_limit))

    def set_limits(self, account: int, id: str, limits: Limits) -> Receipt:
        """Replaces the account's limits. To loosen one takes a role as high as the one that set it."""
        return self._run(calls.set_limits(account, id, limits))

    def set_metadata(self, account: int, id: str, metadata: str | None) -> Receipt:
        """Replaces the account's metadata, or with None clears it."""
        return self._run(calls.change_account("set_metadata", account, id, metadata=metadata))

    def balances(
        self,
        ids: Iterable[int],
        *,
        at: Moment | None = None,
        effective_through: date | None = None,
        max_staleness: timedelta | None = None,
    ) -> Snapshot:
        """Reads up to 65,536 balances at one moment.

        With `max_staleness`, any moment at most that long ago will do, so that a nearby replica can answer.
        """
        return self._run(calls.balances(ids, at, effective_through, max_staleness))

    def statement(
        self,
        account: int,
        *,
        after: Moment | None = None,
        through: Moment | None = None,
        oldest_first: bool = False,
        details: bool = False,
        effective_after: date | None = None,
        effective_through: date | None = None,
    ) -> Iterator[Entry]:
        """Goes through an account's entries, newest first by default, and fetches pages as it needs them.

        With `details`, each entry has its transfer's legs, metadata and more. With `effective_after`, only
        the entries that are dated after that day are listed.
        """
        call = calls.statement(
            account, after, through, oldest_first, details, effective_after, effective_through
        )
        return (entry for page in self._pages(call) for entry in page.entries)

    def statement_pages(
        self,
        account: int,
        *,
        after: Moment | None = None,
        through: Moment | None = None,
        oldest_first: bool = False,
        details: bool = False,
        effective_after: date | None = None,
        effective_through: date | None = None,
    ) -> Iterator[StatementPage]:
        """The same, a page at a time. There is at least one, and each has the whole period's balances."""
        call = calls.statement(
            account, after, through, oldest_first, details, effective_after, effective_through
        )
        return self._pages(call)

    def changes(
        self,
        *,
        cursor: str | None = None,
        since: Moment | None = None,
        first_account: int | None = None,
        last_account: int | None = None,
        after: None = None,
    ) -> Iterator[ChangePage]:
        """Follows the change feed for ever, by default from the start of the books.

        It goes on from a page's `cursor`, or else begins later than the moment `since`. An `after` is
        refused. If nothing changes, an empty page comes every second. Consumers can share the work by
        giving spans of accounts that do not overlap.
        """
        return self._pages(calls.changes(cursor, since, first_account, last_account, self._timeout, after))

    def audit(
        self,
        *,
        at: Moment | None = None,
        prefix: str | None = None,
        effective_through: date | None = None,
        digest: bool = False,
        group_by_depth: int | None = None,
    ) -> Audit:
        """Sums every balance, or those of the accounts whose names have a prefix.

        It needs the role of an auditor or an admin. With `digest`, it also hashes all history.
        With `group_by_depth`, it also sums each class of accounts. A class is that many of the first parts
        of a name, each with its slash.
        """
        return self._run(calls.audit(at, prefix, effective_through, digest, group_by_depth))

    def close_period(self, id: str, through: date) -> Receipt:
        """Has later transfers declined if they are dated up to this day. For a treasurer or an admin."""
        return self._run(calls.close_period(id, through))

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
                if (own_pause := retries.pause_after(self._finish(call, retries, results))) is not None:
                    pause = max(pause, own_pause)
                    pending.append((index, call, retries))
                    continue
                try:
                    outcomes[index] = call.decode(retries.conclude())
                except Error as error:
                    outcomes[index] = error
            time.sleep(pause)
        return outcomes

    def transfer_atomically(self, transfers: Iterable[Transfer]) -> list[Receipt]:
        """Commits all of up to 1,000 transfers or declines all. What one credits, a later one may spend."""
        return self._run(calls.transfer_atomically(transfers))

    def transfer_in_order(self, transfers: Iterable[Transfer]) -> list[Receipt | Error]:
        """Sends up to 1,000 transfers as if each had waited for the outcome of the one before.

        If the list has an `OutcomeUnknown`, send all of them again.
        """
        return self._run(calls.transfer_in_order(transfers))

    def find_transfer(self, payer: int, id: str) -> RecordedTransfer:
        """Looks a transfer up under any account that it debits.

        `NotFound` says that it has no outcome yet, not that it never will.
        """
        return self._run(calls.find_transfer(payer, id))

    def find_transfer_by_reference(self, reference: str) -> RecordedTransfer:
        """Finds the transfer that committed with this reference."""
        return self._run(calls.find_transfer_by_reference(reference))

    def tagged_transfers(self, tag: str) -> Iterator[RecordedTransfer]:
        """Goes through the transfers that committed with this tag, newest first."""
        return self._pages(calls.tagged_transfers(tag))

    def place_hold(self, hold: Transfer, lifetime: timedelta) -> Receipt:
        """Sets a transfer's debits aside until it is captured or voided, or its lifetime is over.

        Placing a hold again does not extend it: the receipt's `expires_at` stays as it was.
        """
        return self._run(calls.place_hold(hold, lifetime))

    def adjust_hold(
        self,
        payer: int,
        hold: str,
        id: str,
        *,
        legs: Sequence[Leg] = LEFT_OUT,
        lifetime: timedelta | None = None,
    ) -> Receipt:
        """Gives a hold new totals, or a new lifetime from now, or both. It happens once for its `id`."""
        return self._run(calls.adjust_hold(payer, hold, id, legs, lifetime))

    def capture_hold(
        self,
        payer: int,
        hold: str,
        *,
        id: str | None = None,
        legs: Sequence[Leg] = LEFT_OUT,
        final: bool = True,
        over: bool = False,
        force: bool = False,
        metadata: str | None = None,
        effective_at: date | None = None,
    ) -> Receipt:
        """Moves all that is left of a hold, or only these legs.

        A final capture gives the rest back. Any other keeps it held, and needs an `id`, which makes the
        capture a transfer of the payer's. With `over`, a final capture may exceed the hold.
        """
        return self._run(
            calls.capture_hold(payer, hold, id, legs, final, metadata, effective_at, over=over, force=force)
        )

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

    def tagged_holds(self, tag: str) -> Iterator[RecordedHold]:
        """Goes through the holds that were placed with this tag, newest first."""
        return self._pages(calls.tagged_holds(tag))

    def _pages(self, call: calls.Call[calls.Page[T]] | None) -> Iterator[T]:
        while call:
            page = self._run(call)
            yield from page.items
            call = page.next

    def _run(self, call: calls.Call[T]) -> T:
        retries = Retries(call.is_write, self._timeout)
        while True:
            pause = retries.pause_after(self._finish(call, retries, self._start(call, retries)))
            if pause is None:
                return call.decode(retries.conclude())
            time.sleep(pause)

    def _start(self, call: calls.Call[T], retries: Retries) -> queue.SimpleQueue[Any]:
        """Starts one try, whose result will arrive in the queue."""
        results: queue.SimpleQueue[Any] = queue.SimpleQueue()
        self._connection.send(call, retries.seconds_left(), results.put)
        return results

    def _finish(self, call: calls.Call[T], retries: Retries, results: queue.SimpleQueue[Any]) -> Any:
        try:
            return results.get(timeout=retries.seconds_left())
        except queue.Empty:
            return self._connection.withdraw(call)
