"""The asyncio client."""

import asyncio
from collections import deque
from collections.abc import AsyncIterator, Iterable, Sequence
from contextlib import suppress
from datetime import date, timedelta
from functools import partial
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


class AsyncClient(BaseClient):
    """`Client` for asyncio, which describes each method.

    A write whose task is cancelled has an unknown outcome: send it again unchanged.
    """

    _inbox: "_Inbox | None" = None

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception: object) -> None:
        self.close()

    async def open_account(
        self,
        id: int,
        *,
        currency: str = "USD",
        allow_negative: bool = False,
        credit_limit: int | None = None,
        metadata: str | None = None,
    ) -> None:
        await self._run(calls.open_account(id, currency, allow_negative, credit_limit, metadata))

    async def open_named_account(
        self,
        name: str,
        *,
        id: int | None = None,
        currency: str = "USD",
        allow_negative: bool = False,
        credit_limit: int | None = None,
        metadata: str | None = None,
    ) -> int:
        return await self._run(
            calls.open_named_account(name, id, currency, allow_negative, credit_limit, metadata)
        )

    async def account(
        self,
        id: int,
        *,
        at: Moment | None = None,
        effective_through: date | None = None,
        details: bool = False,
    ) -> Account:
        return await self._run(calls.account(id, at, effective_through, details))

    async def find_account(self, name: str, *, at: Moment | None = None) -> Account:
        return await self._run(calls.find_account(name, at))

    def accounts(self, prefix: str) -> AsyncIterator[Account]:
        return self._pages(calls.accounts(prefix))

    async def freeze_account(self, account: int, id: str) -> Receipt:
        return await self._run(calls.change_account("freeze_account", account, id))

    async def unfreeze_account(self, account: int, id: str) -> Receipt:
        return await self._run(calls.change_account("unfreeze_account", account, id))

    async def close_account(self, account: int, id: str, *, sweep_to: int | None = None) -> Receipt:
        return await self._run(calls.close_account(account, id, sweep_to))

    async def set_credit_limit(self, account: int, id: str, credit_limit: int) -> Receipt:
        return await self._run(calls.set_credit_limit(account, id, credit_limit))

    async def set_limits(self, account: int, id: str, limits: Limits) -> Receipt:
        return await self._run(calls.set_limits(account, id, limits))

    async def set_metadata(self, account: int, id: str, metadata: str | None) -> Receipt:
        return await self._run(calls.change_account("set_metadata", account, id, metadata=metadata))

    async def balances(
        self,
        ids: Iterable[int],
        *,
        at: Moment | None = None,
        effective_through: date | None = None,
        max_staleness: timedelta | None = None,
    ) -> Snapshot:
        return await self._run(calls.balances(ids, at, effective_through, max_staleness))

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
    ) -> AsyncIterator[Entry]:
        call = calls.statement(
            account, after, through, oldest_first, details, effective_after, effective_through
        )
        return (entry async for page in self._pages(call) for entry in page.entries)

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
    ) -> AsyncIterator[StatementPage]:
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
    ) -> AsyncIterator[ChangePage]:
        return self._pages(calls.changes(cursor, since, first_account, last_account, self._timeout, after))

    async def audit(
        self,
        *,
        at: Moment | None = None,
        prefix: str | None = None,
        effective_through: date | None = None,
        digest: bool = False,
        group_by_depth: int | None = None,
    ) -> Audit:
        return await self._run(calls.audit(at, prefix, effective_through, digest, group_by_depth))

    async def close_period(self, id: str, through: date) -> Receipt:
        return await self._run(calls.close_period(id, through))

    async def transfer(self, transfer: Transfer) -> Receipt:
        return await self._run(calls.transfer(transfer))

    async def transfer_atomically(self, transfers: Iterable[Transfer]) -> list[Receipt]:
        return await self._run(calls.transfer_atomically(transfers))

    async def transfer_in_order(self, transfers: Iterable[Transfer]) -> list[Receipt | Error]:
        return await self._run(calls.transfer_in_order(transfers))

    async def find_transfer(self, payer: int, id: str) -> RecordedTransfer:
        return await self._run(calls.find_transfer(payer, id))

    async def find_transfer_by_reference(self, reference: str) -> RecordedTransfer:
        return await self._run(calls.find_transfer_by_reference(reference))

    def tagged_transfers(self, tag: str) -> AsyncIterator[RecordedTransfer]:
        return self._pages(calls.tagged_transfers(tag))

    async def place_hold(self, hold: Transfer, lifetime: timedelta) -> Receipt:
        return await self._run(calls.place_hold(hold, lifetime))

    async def adjust_hold(
        self,
        payer: int,
        hold: str,
        id: str,
        *,
        legs: Sequence[Leg] = LEFT_OUT,
        lifetime: timedelta | None = None,
    ) -> Receipt:
        return await self._run(calls.adjust_hold(payer, hold, id, legs, lifetime))

    async def capture_hold(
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
        return await self._run(
            calls.capture_hold(payer, hold, id, legs, final, metadata, effective_at, over=over, force=force)
        )

    async def void_hold(self, payer: int, hold: str) -> Receipt:
        return await self._run(calls.void_hold(payer, hold))

    async def find_hold(self, payer: int, hold: str) -> RecordedHold:
        return await self._run(calls.find_hold(payer, hold))

    async def find_hold_by_reference(self, reference: str) -> RecordedHold:
        return await self._run(calls.find_hold_by_reference(reference))

    def holds(self, account: int) -> AsyncIterator[RecordedHold]:
        return self._pages(calls.holds(account))

    def tagged_holds(self, tag: str) -> AsyncIterator[RecordedHold]:
        return self._pages(calls.tagged_holds(tag))

    async def _pages(self, call: calls.Call[calls.Page[T]] | None) -> AsyncIterator[T]:
        while call:
            page = await self._run(call)
            for item in page.items:
                yield item
            call = page.next

    async def _run(self, call: calls.Call[T]) -> T:
        retries = Retries(call.is_write, self._timeout)
        while (pause := retries.pause_after(await self._try(call, retries.seconds_left()))) is not None:
            await asyncio.sleep(pause)
        return call.decode(retries.conclude())

    async def _try(self, call: calls.Call[T], timeout: float) -> Any:
        loop, inbox = asyncio.get_running_loop(), self._inbox
        if inbox is None or inbox.loop is not loop:
            inbox = self._inbox = _Inbox(loop)
        future = loop.create_future()
        self._connection.send(call, timeout, partial(inbox.put, future))
        timer = loop.call_later(timeout, _settle, future, None)
        try:
            result = await future
        except asyncio.CancelledError:
            self._connection.withdraw(call)
            raise
        finally:
            timer.cancel()
        return self._connection.withdraw(call) if result is None else result


class _Inbox:
    """Takes results from the connection's threads to an event loop, and wakes it once for many."""

    def __init__(self, loop: asyncio.AbstractEventLoop) -> None:
        self.loop = loop
        self._results: deque[tuple[asyncio.Future[Any], Any]] = deque()
        self._is_due = False

    def put(self, future: asyncio.Future[Any], result: Any) -> None:
        self._results.append((future, result))
        if not self._is_due:
            self._is_due = True
            with suppress(RuntimeError):  # The loop has been closed, so nobody is waiting.
                self.loop.call_soon_threadsafe(self._deliver)

    def _deliver(self) -> None:
        self._is_due = False
        for _ in range(len(self._results)):
            _settle(*self._results.popleft())


def _settle(future: asyncio.Future[Any], result: Any) -> None:
    if not future.done():
        future.set_result(result)
