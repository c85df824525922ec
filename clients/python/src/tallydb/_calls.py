"""Each call's request in protobuf, and how to read its answer. There is no I/O here."""

import functools
import itertools
import time
from collections.abc import Callable, Iterable, Sequence, Set
from dataclasses import dataclass
from datetime import date, timedelta
from typing import Any, Generic, ParamSpec, TypeVar

from ._errors import ClockUncertain, Error, Invalid, TooLarge, older_node
from ._messages import (
    to_timestamp,
    to_integer,
    to_optional_integer,
    to_text,
    check_texts,
    to_flag,
    to_optional_legs,
    optional,
    to_transfer,
    from_entry,
    from_change,
    decode_transfer,
    decode_hold,
    from_hold,
    from_hold_receipt,
    decode_receipt,
    to_business_date,
    to_day,
    from_account,
    from_transfer,
    from_result,
)
from ._types import (
    Account,
    Audit,
    AuditGroup,
    ChangePage,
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
from .v1 import changes_pb2, ledger_pb2
from .v1.stream_pb2 import StreamAnswer, StreamRequests

# A request must fit in a stream's message of 1 MiB, even behind a batch that is nearly full.
MAX_REQUEST_BYTES = 768 << 10
# A larger batch goes as a unary call, whose body has at most 16 MiB with gRPC's prefix.
MAX_UNARY_BYTES = (16 << 20) - 5
# How long a poll of the feed waits for a change.
POLL_SECONDS = 1
# A list's first page is small, since it is often all that is read. The others are as large as can be.
LATER_PAGE = 1000

T = TypeVar("T")
P = ParamSpec("P")
_tags = itertools.count(1)


@dataclass(slots=True)
class Call(Generic[T]):
    tag: int
    encoded: bytes
    is_write: bool
    decode: Callable[[Any], T]
    method: str = ""
    """The path of a unary call. It is empty for a request on the stream."""
    work_seconds: float | None = None
    """How long a healthy node may take over a unary call. If that is not known, the node is probed."""
    spent_seconds: float = 0
    """What the failed tries of a unary call have taken."""
    parse: Callable[[bytes], Any] = bytes
    """Makes a try's result of a unary call's answer."""
    needs_cluster: bool = False
    """Whether a request on the stream can succeed only on a node that reaches the cluster."""


@dataclass(slots=True)
class Page(Generic[T]):
    items: list[T]
    next: "Call[Page[T]] | None"


def _checked(build: Callable[P, T]) -> Callable[P, T]:
    """Makes `Invalid` of what protobuf cannot hold exactly, such as a float or an integer of 65 bits."""

    @functools.wraps(build)
    def checked(*args: P.args, **kwargs: P.kwargs) -> T:
        try:
            return build(*args, **kwargs)
        except (AttributeError, TypeError, ValueError) as error:
            raise Invalid(str(error)) from error

    return checked


def _streamed(is_write: bool, decode: Callable[[Any], T], **request: Any) -> Call[T]:
    check_texts(request)
    tag, message = next(_tags), StreamRequests()
    added = message.requests.add(tag=tag, **request)
    encoded = message.SerializeToString()
    if len(encoded) > MAX_REQUEST_BYTES:
        if "create_transfers" in request:
            return _large_batch(tag, added.create_transfers.SerializeToString(), decode)
        raise TooLarge(f"a request has at most {MAX_REQUEST_BYTES} bytes")
    read = request.get("get_account") or request.get("get_balances")
    reads_present = read is not None and read["at"] is None and not read.get("max_staleness_ms")
    return Call(tag, encoded, is_write, decode, needs_cluster=is_write or reads_present)


def _large_batch(tag: int, encoded: bytes, decode: Callable[[Any], T]) -> Call[T]:
    def parse(answer: bytes) -> StreamAnswer:
        return StreamAnswer(results=ledger_pb2.CreateTransfersResponse.FromString(answer))

    if len(encoded) > MAX_UNARY_BYTES:
        raise TooLarge(f"a batch has at most {MAX_UNARY_BYTES} bytes")
    return Call(tag, encoded, True, decode, "/tallydb.v1.Ledger/CreateTransfers", parse=parse)


def _read(decode: Callable[[Any], T], **request: Any) -> Call[T]:
    return _streamed(False, decode, **request)


def _write(decode: Callable[[Any], T], **request: Any) -> Call[T]:
    return _streamed(True, decode, **request)


def _given(cursor: str) -> str:
    """The cursor of a page that is not the last. Without it, a reader would start again for ever."""
    if not cursor:
        raise older_node("gave no cursor to go on from", "cursor")
    return cursor


def _following(request: dict[str, Any], page: Any) -> dict[str, Any]:
    """The request for what follows a page."""
    return dict(request, cursor=_given(page.next), limit=LATER_PAGE)


def _paged(call: str, request: dict[str, Any], reply: str, convert: Callable[[Any], T]) -> Call[Page[T]]:
    """The first page of a list. Its answer and that answer's items are both in a field named `reply`."""

    def decode(answer: Any, earlier: Set[object] = frozenset()) -> Page[T]:
        page = getattr(answer, reply)
        keys = {(getattr(it, "payer", None), it.id) for it in getattr(page, reply)}
        if not keys.isdisjoint(earlier):
            raise older_node("has begun the list again", "cursor")
        items = [convert(it) for it in getattr(page, reply)]
        if not page.next and not getattr(page, "continues", False):
            return Page(items, None)
        return Page(items, _read(lambda it: decode(it, keys), **{call: _following(request, page)}))

    return _read(decode, **{call: request})


@_checked
def open_account(id: int, *terms: Any) -> Call[int]:
    return _open(to_integer(id), None, *terms)


@_checked
def open_named_account(name: str, id: int | None, *terms: Any) -> Call[int]:
    return _open(to_optional_integer(id), to_text(name), *terms)


def _open(
    id: int | None,
    name: str | None,
    currency: str,
    allow_negative: bool,
    credit_limit: int | None,
    metadata: str | None,
) -> Call[int]:
    request = dict(
        id=id,
        name=name,
        currency=to_text(currency),
        allow_negative=to_flag(allow_negative),
        credit_limit=to_optional_integer(credit_limit),
        metadata=metadata,
    )
    return _write(lambda answer: answer.opened.id, open_account=request)


@_checked
def account(id: int, at: Moment | None, effective_through: date | None, details: bool) -> Call[Account]:
    request = dict(
        id=to_integer(id),
        at=to_timestamp(at),
        effective_through=to_day(effective_through),
        details=to_flag(details) or None,
    )
    return _read(lambda answer: from_account(answer.account), get_account=request)


@_checked
def find_account(name: str, at: Moment | None) -> Call[Account]:
    return _read(
        lambda answer: from_account(answer.account),
        find_account=dict(name=to_text(name), at=to_timestamp(at)),
    )


@_checked
def accounts(prefix: str) -> Call[Page[Account]]:
    return _paged("list_accounts", dict(prefix=to_text(prefix)), "accounts", from_account)


@_checked
def change_account(call: str, account: int, id: str, **terms: int | str | None) -> Call[Receipt]:
    return _write(decode_receipt, **{call: dict(terms, account=to_integer(account), id=to_text(id))})


@_checked
def close_account(account: int, id: str, sweep_to: int | None) -> Call[Receipt]:
    return change_account("close_account", account, id, sweep_to=to_optional_integer(sweep_to))


@_checked
def set_credit_limit(account: int, id: str, credit_limit: int) -> Call[Receipt]:
    return change_account("set_credit_limit", account, id, credit_limit=to_integer(credit_limit))


@_checked
def set_limits(account: int, id: str, limits: Limits) -> Call[Receipt]:
    return change_account(
        "set_limits",
        account,
        id,
        min_balance=to_optional_integer(limits.min_balance),
        max_balance=to_optional_integer(limits.max_balance),
        block_debits=to_flag(limits.block_debits),
        daily_debits=to_optional_integer(limits.daily_debits),
    )


@_checked
def close_period(id: str, through: date) -> Call[Receipt]:
    if through is None:
        raise TypeError("None is no date")
    return _write(decode_receipt, close_period=dict(id=to_text(id), through=to_day(through)))


@_checked
def balances(
    ids: Iterable[int], at: Moment | None, effective_through: date | None, max_staleness: timedelta | None
) -> Call[Snapshot]:
    def decode(answer: Any) -> Snapshot:
        found = {it.account: it.balance for it in answer.balances.balances if it.HasField("balance")}
        return Snapshot(answer.balances.timestamp, found)

    if isinstance(ids, bytes | bytearray | memoryview):
        raise TypeError("bytes are no list of accounts")
    request = dict(
        accounts=[to_integer(it) for it in ids],
        at=to_timestamp(at),
        effective_through=to_day(effective_through),
        max_staleness_ms=None if max_staleness is None else max_staleness // timedelta(milliseconds=1),
    )
    return _read(decode, get_balances=request)


@_checked
def statement(
    account: int,
    after: Moment | None,
    through: Moment | None,
    oldest_first: bool,
    details: bool,
    effective_after: date | None = None,
    effective_through: date | None = None,
) -> Call[Page[StatementPage]]:
    end = to_timestamp(through)
    order = "oldest" if to_flag(oldest_first) else "newest"
    request = dict(
        account=to_integer(account),
        after=to_timestamp(after),
        through=end,
        order=order,
        details=to_flag(details),
        effective_after=to_day(effective_after),
        effective_through=to_day(effective_through),
    )

    def decode(answer: Any) -> Page[StatementPage]:
        page = answer.statement
        if not page.currency:
            raise older_node("gave a statement without its balances", "currency")
        if page.HasField("through") and end is not None and end <= time.time_ns():
            raise ClockUncertain("the period has ended by this machine's clock, but not by the cluster's")
        entries = [from_entry(it) for it in page.entries]
        whole = StatementPage(entries, page.opening, page.closing, page.currency)
        if not page.next and not page.continues:
            return Page([whole], None)
        return Page([whole], _read(decode, list_entries=_following(request, page)))

    return _read(decode, list_entries=request)


@_checked
def changes(
    cursor: str | None,
    since: Moment | None,
    first_account: int | None,
    last_account: int | None,
    timeout: float,
    after: object = None,
) -> Call[Page[ChangePage]]:
    def decode(encoded: bytes) -> Page[ChangePage]:
        message = changes_pb2.ChangePage.FromString(encoded)
        changed = [from_change(it) for it in message.changes]
        page = ChangePage(changed, message.through, _given(message.cursor))
        return Page([page], changes(page.cursor, None, first_account, last_account, timeout))

    if after is not None:
        step = "pass a stored timestamp once as `since`, and from then on each page's `cursor`"
        raise Invalid(f"after: is no longer taken; {step}", "after")
    request = changes_pb2.ListChangesRequest(
        cursor=None if cursor is None else to_text(cursor),
        since=to_timestamp(since),
        wait_ms=int(max(0, min(POLL_SECONDS, timeout / 2)) * 1000),
        first_account=to_optional_integer(first_account),
        last_account=to_optional_integer(last_account),
    )
    method = "/tallydb.v1.Changes/ListChanges"
    return Call(next(_tags), request.SerializeToString(), False, decode, method, POLL_SECONDS)


@_checked
def audit(
    at: Moment | None,
    prefix: str | None,
    effective_through: date | None,
    digest: bool,
    group_by_depth: int | None,
) -> Call[Audit]:
    def totals(of: ledger_pb2.Audit | ledger_pb2.AuditGroup) -> dict[str, int]:
        return {currency: int(total) for currency, total in of.totals.items()}

    def decode(encoded: bytes) -> Audit:
        sums = ledger_pb2.Audit.FromString(encoded)
        if group_by_depth is not None and sums.accounts and not sums.groups:
            raise older_node("gave no groups", "group_by_depth")
        groups = tuple(AuditGroup(optional(it, "prefix"), it.accounts, totals(it)) for it in sums.groups)
        return Audit(
            sums.timestamp, sums.accounts, totals(sums), sums.balanced, optional(sums, "digest"), groups
        )

    check_texts(prefix)
    encoded = ledger_pb2.AuditRequest(
        at=to_timestamp(at),
        prefix=prefix,
        effective_through=to_day(effective_through),
        digest=to_flag(digest),
        group_by_depth=group_by_depth,
    ).SerializeToString()
    return Call(next(_tags), encoded, False, decode, "/tallydb.v1.Ledger/RunAudit")


@_checked
def transfer(transfer: Transfer) -> Call[Receipt]:
    return _write(decode_receipt, create_transfer=to_transfer(transfer))


@_checked
def transfer_atomically(transfers: Iterable[Transfer]) -> Call[list[Receipt]]:
    def decode(answer: Any) -> list[Receipt]:
        return [decode_receipt(result) for result in answer.results.results]

    return _write(
        decode, create_transfers=dict(transfers=[to_transfer(it) for it in transfers], mode="atomic")
    )


@_checked
def transfer_in_order(transfers: Iterable[Transfer]) -> Call[list[Receipt | Error]]:
    def decode(answer: Any) -> list[Receipt | Error]:
        return [from_result(result) for result in answer.results.results]

    return _write(
        decode, create_transfers=dict(transfers=[to_transfer(it) for it in transfers], mode="ordered")
    )


@_checked
def tagged_transfers(tag: str) -> Call[Page[RecordedTransfer]]:
    return _paged("list_tagged_transfers", dict(tag=to_text(tag)), "transfers", from_transfer)


@_checked
def find_transfer(payer: int, id: str) -> Call[RecordedTransfer]:
    return _read(decode_transfer, get_transfer=dict(payer=to_integer(payer), id=to_text(id)))


@_checked
def find_transfer_by_reference(reference: str) -> Call[RecordedTransfer]:
    return _read(decode_transfer, find_transfer=dict(reference=to_text(reference)))


@_checked
def place_hold(hold: Transfer, lifetime: timedelta) -> Call[Receipt]:
    request = to_transfer(hold) | {"expires_in_ms": lifetime // timedelta(milliseconds=1)}
    if any(request.pop(field) is not None for field in ("effective_at", "force", "up_to")):
        raise Invalid("a hold has no effective date, and is neither forced nor a sweep")
    return _write(lambda answer: from_hold_receipt(answer.hold_receipt), place_hold=request)


@_checked
def adjust_hold(
    payer: int, hold: str, id: str, legs: Sequence[Leg], lifetime: timedelta | None
) -> Call[Receipt]:
    expires_in_ms = None if lifetime is None else lifetime // timedelta(milliseconds=1)
    request = dict(
        payer=to_integer(payer),
        id=to_text(hold),
        adjustment_id=to_text(id),
        legs=to_optional_legs(legs),
        expires_in_ms=expires_in_ms,
    )
    return _write(lambda answer: from_hold_receipt(answer.hold_receipt), adjust_hold=request)


@_checked
def capture_hold(
    payer: int,
    hold: str,
    id: str | None,
    legs: Sequence[Leg],
    final: bool,
    metadata: str | None = None,
    effective_at: date | None = None,
    **flags: bool,
) -> Call[Receipt]:
    request = dict(
        payer=to_integer(payer),
        id=to_text(hold),
        capture_id=id,
        final=to_flag(final),
        legs=to_optional_legs(legs),
        metadata=metadata,
        **to_business_date(effective_at),
        **{name: to_flag(value) for name, value in flags.items()},
    )
    return _write(decode_receipt, capture_hold=request)


@_checked
def void_hold(payer: int, hold: str) -> Call[Receipt]:
    return _write(decode_receipt, void_hold=dict(payer=to_integer(payer), id=to_text(hold)))


@_checked
def find_hold(payer: int, hold: str) -> Call[RecordedHold]:
    return _read(decode_hold, get_hold=dict(payer=to_integer(payer), id=to_text(hold)))


@_checked
def find_hold_by_reference(reference: str) -> Call[RecordedHold]:
    return _read(decode_hold, find_hold=dict(reference=to_text(reference)))


@_checked
def holds(account: int) -> Call[Page[RecordedHold]]:
    return _paged("list_holds", dict(account=to_integer(account)), "holds", from_hold)


@_checked
def tagged_holds(tag: str) -> Call[Page[RecordedHold]]:
    return _paged("list_tagged_holds", dict(tag=to_text(tag)), "holds", from_hold)
