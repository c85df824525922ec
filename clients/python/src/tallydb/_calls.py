"""Each call's request in protobuf, and how to read its answer. There is no I/O here."""

import functools
import itertools
import time
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, replace
from datetime import datetime, timedelta
from operator import index
from typing import Any, Generic, ParamSpec, SupportsIndex, TypeVar

from ._errors import ClockUncertain, Invalid, OutcomeUnknown, TooLarge
from ._types import (
    EPOCH,
    Account,
    Audit,
    Change,
    ChangePage,
    Decline,
    Entry,
    Leg,
    Moment,
    Reason,
    Receipt,
    RecordedCapture,
    RecordedHold,
    RecordedTransfer,
    Snapshot,
    Transfer,
    TransferKey,
    to_datetime,
)
from .v1 import changes_pb2, ledger_pb2
from .v1.stream_pb2 import StreamRequests

# A request must fit in a stream's message of 1 MiB, even behind a batch that is nearly full.
MAX_REQUEST_BYTES = 768 << 10
# How long a poll of the feed waits for a change.
POLL_SECONDS = 1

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
    _check_texts(request)
    tag, message = next(_tags), StreamRequests()
    message.requests.add(tag=tag, **request)
    encoded = message.SerializeToString()
    if len(encoded) > MAX_REQUEST_BYTES:
        raise TooLarge(f"a request has at most {MAX_REQUEST_BYTES} bytes")
    return Call(tag, encoded, is_write, decode)


def _read(decode: Callable[[Any], T], **request: Any) -> Call[T]:
    return _streamed(False, decode, **request)


def _write(decode: Callable[[Any], T], **request: Any) -> Call[T]:
    return _streamed(True, decode, **request)


@_checked
def open_account(id: int, currency: str, allow_negative: bool) -> Call[None]:
    request = dict(id=_account(id), currency=currency, allow_negative=_flag(allow_negative))
    return _write(lambda _: None, open_account=request)


@_checked
def account(id: int, at: Moment | None) -> Call[Account]:
    def decode(answer: Any) -> Account:
        it = answer.account
        return Account(
            it.timestamp,
            it.id,
            it.balance,
            it.available,
            it.credit_limit,
            it.currency,
            it.allow_negative,
            it.state,
        )

    return _read(decode, get_account=dict(id=_account(id), at=_timestamp(at)))


@_checked
def balances(ids: Iterable[int], at: Moment | None) -> Call[Snapshot]:
    def decode(answer: Any) -> Snapshot:
        found = {it.account: it.balance for it in answer.balances.balances if it.HasField("balance")}
        return Snapshot(answer.balances.timestamp, found)

    if isinstance(ids, bytes | bytearray | memoryview):
        raise TypeError("bytes are no list of accounts")
    return _read(decode, get_balances=dict(accounts=list(ids), at=_timestamp(at)))


@_checked
def statement(
    account: int, after: Moment | None, through: Moment | None, oldest_first: bool, details: bool
) -> Call[Page[Entry]]:
    end = _timestamp(through)
    order = "oldest" if _flag(oldest_first) else "newest"
    request = dict(
        account=_account(account),
        after=_timestamp(after),
        through=end,
        order=order,
        details=_flag(details),
    )

    def decode(answer: Any) -> Page[Entry]:
        page = answer.statement
        if page.HasField("through") and end is not None and end <= time.time_ns():
            raise ClockUncertain("the period has ended by this machine's clock, but not by the cluster's")
        entries = [_from_entry(it) for it in page.entries]
        if not page.HasField("next"):
            return Page(entries, None)
        return Page(entries, _read(decode, list_entries=dict(request, cursor=page.next)))

    return _read(decode, list_entries=request)


@_checked
def changes(
    after: Moment | None, first_account: int | None, last_account: int | None
) -> Call[Page[ChangePage]]:
    def decode(encoded: bytes) -> Page[ChangePage]:
        message = changes_pb2.ChangePage.FromString(encoded)
        page = ChangePage([_from_change(it) for it in message.changes], message.through)
        return Page([page], changes(page.through, first_account, last_account))

    request = changes_pb2.ListChangesRequest(
        after=_timestamp(after),
        wait_ms=POLL_SECONDS * 1000,
        first_account=first_account,
        last_account=last_account,
    )
    method = "/tallydb.v1.Changes/ListChanges"
    return Call(next(_tags), request.SerializeToString(), False, decode, method, POLL_SECONDS)


@_checked
def audit(at: Moment | None) -> Call[Audit]:
    def decode(encoded: bytes) -> Audit:
        sums = ledger_pb2.Audit.FromString(encoded)
        totals = {currency: int(total) for currency, total in sums.totals.items()}
        return Audit(sums.timestamp, sums.accounts, totals, sums.balanced)

    encoded = ledger_pb2.AuditRequest(at=_timestamp(at)).SerializeToString()
    return Call(next(_tags), encoded, False, decode, "/tallydb.v1.Ledger/RunAudit")


@_checked
def transfer(transfer: Transfer) -> Call[Receipt]:
    return _write(_decode_receipt, create_transfer=_to_transfer(transfer))


@_checked
def transfer_atomically(transfers: Iterable[Transfer]) -> Call[list[Receipt]]:
    def decode(answer: Any) -> list[Receipt]:
        return [_decode_receipt(result) for result in answer.results.results]

    return _write(
        decode, create_transfers=dict(transfers=[_to_transfer(it) for it in transfers], mode="atomic")
    )


@_checked
def find_transfer(payer: int, id: str) -> Call[RecordedTransfer]:
    return _read(_decode_transfer, get_transfer=dict(payer=_account(payer), id=id))


@_checked
def find_transfer_by_reference(reference: str) -> Call[RecordedTransfer]:
    return _read(_decode_transfer, find_transfer=dict(reference=reference))


@_checked
def place_hold(hold: Transfer, lifetime: timedelta) -> Call[Receipt]:
    if hold.reverses is not None or hold.effective_at is not None:
        raise Invalid("a hold reverses nothing, and has no effective date")
    request = dict(
        id=hold.id,
        legs=_to_legs(hold.legs),
        metadata=hold.metadata,
        reference=hold.reference,
        expires_in_ms=lifetime // timedelta(milliseconds=1),
    )
    return _write(lambda answer: _from_hold_receipt(answer.hold_receipt), place_hold=request)


@_checked
def capture_hold(payer: int, hold: str, id: str | None, legs: Sequence[Leg], final: bool) -> Call[Receipt]:
    request = dict(payer=_account(payer), id=hold, capture_id=id, legs=_to_legs(legs), final=_flag(final))
    return _write(_decode_receipt, capture_hold=request)


@_checked
def void_hold(payer: int, hold: str) -> Call[Receipt]:
    return _write(_decode_receipt, void_hold=dict(payer=_account(payer), id=hold))


@_checked
def find_hold(payer: int, hold: str) -> Call[RecordedHold]:
    return _read(_decode_hold, get_hold=dict(payer=_account(payer), id=hold))


@_checked
def find_hold_by_reference(reference: str) -> Call[RecordedHold]:
    return _read(_decode_hold, find_hold=dict(reference=reference))


@_checked
def holds(account: int) -> Call[Page[RecordedHold]]:
    request = dict(account=_account(account))

    def decode(answer: Any) -> Page[RecordedHold]:
        page = answer.holds
        found = [_from_hold(it) for it in page.holds]
        if not page.HasField("next"):
            return Page(found, None)
        return Page(found, _read(decode, list_holds=dict(request, cursor=page.next)))

    return _read(decode, list_holds=request)


def _timestamp(moment: Moment | None) -> int | None:
    if moment is None:
        return None
    if not isinstance(moment, datetime | SupportsIndex):
        raise TypeError(f"{moment!r} is neither a datetime with a time zone nor a count of nanoseconds")
    if not isinstance(moment, datetime):
        return moment
    if moment.utcoffset() is None:
        raise Invalid(f"{moment} has no time zone")
    # A pandas.Timestamp is a datetime that also has nanoseconds.
    nanoseconds: int = getattr(moment, "nanosecond", 0)
    return (moment - EPOCH) // timedelta(microseconds=1) * 1000 + nanoseconds


def _business_date(timestamp: int) -> datetime:
    """Rounds down, since the last moment of a day must stay in that day."""
    return EPOCH + timedelta(microseconds=timestamp // 1000)


def _account(value: int) -> int:
    """Protobuf would take None for account 0, and Python would take True for account 1."""
    if isinstance(value, bool):
        raise TypeError(f"{value!r} is no account")
    return index(value)


def _check_texts(request: object) -> None:
    """Protobuf would decode bytes as if they were text."""
    if isinstance(request, bytes):
        raise TypeError(f"{request!r} is bytes, not text")
    if isinstance(request, dict):
        request = list(request.values())
    if isinstance(request, list):
        for part in request:
            _check_texts(part)


def _flag(value: bool) -> bool:
    if not isinstance(value, bool):
        raise TypeError(f"{value!r} is neither True nor False")
    return value


def _to_legs(legs: Sequence[Leg]) -> list[dict[str, Any]]:
    # A capture with no legs takes all of the hold, so only an empty list or tuple may stand for none.
    if not (isinstance(legs, list | tuple) or (isinstance(legs, Sequence) and len(legs) > 0)):
        raise TypeError(f"{legs!r} is no list of legs")
    return [
        {"account": _account(leg.account), "amount": leg.amount, "currency": leg.currency} for leg in legs
    ]


def _from_legs(messages: Any) -> list[Leg]:
    return [Leg(leg.account, leg.amount, leg.currency) for leg in messages]


def _optional(message: Any, name: str, convert: Callable[[Any], Any] = lambda value: value) -> Any:
    return convert(getattr(message, name)) if message.HasField(name) else None


def _to_transfer(transfer: Transfer) -> dict[str, Any]:
    original = transfer.reverses
    return {
        "id": transfer.id,
        "legs": _to_legs(transfer.legs),
        "metadata": transfer.metadata,
        "reference": transfer.reference,
        "reverses": None if original is None else {"payer": _account(original.payer), "id": original.id},
        "effective_at": _timestamp(transfer.effective_at),
    }


def _from_key(key: Any) -> TransferKey:
    return TransferKey(key.payer, key.id)


def _details(message: Any) -> dict[str, Any]:
    """What a transfer, its entries and its change in the feed all have."""
    return {
        "metadata": _optional(message, "metadata"),
        "reference": _optional(message, "reference"),
        "effective_at": _optional(message, "effective_at", _business_date),
    }


def _from_entry(it: Any) -> Entry:
    return Entry(it.timestamp, it.payer, it.id, it.amount, it.balance, **_details(it))


def _from_change(it: Any) -> Change:
    plain = ("payer", "account", "id", "hold", "final", "currency", "allow_negative", "credit_limit")
    return Change(
        timestamp=it.timestamp,
        kind=it.kind,
        legs=_from_legs(it.legs),
        reverses=_optional(it, "reverses", _from_key),
        expires_at=_optional(it, "expires_at", to_datetime),
        **_details(it),
        **{name: _optional(it, name) for name in plain},
    )


def _decode_transfer(answer: Any) -> RecordedTransfer:
    it = answer.transfer
    transfer = Transfer(
        it.id, _from_legs(it.legs), reverses=_optional(it, "reverses", _from_key), **_details(it)
    )
    return RecordedTransfer(transfer, _from_receipt(it), _optional(it, "hold"))


def _decode_hold(answer: Any) -> RecordedHold:
    return _from_hold(answer.hold)


def _from_hold(it: Any) -> RecordedHold:
    hold = Transfer(
        it.id, _from_legs(it.legs), metadata=_optional(it, "metadata"), reference=_optional(it, "reference")
    )
    captures = [RecordedCapture(each.timestamp, each.id, _from_legs(each.legs)) for each in it.captures]
    receipt = _from_hold_receipt(it)
    return RecordedHold(hold, receipt, it.status, _from_legs(it.captured), captures, receipt.expires_at)


def _from_hold_receipt(message: Any) -> Receipt:
    return replace(_from_receipt(message), expires_at=_optional(message, "expires_at", to_datetime))


def _decode_receipt(answer: Any) -> Receipt:
    return _from_receipt(answer.receipt)


def _from_receipt(message: Any) -> Receipt:
    """Takes any message that has a receipt's fields."""
    # Every outcome has a timestamp. An answer of another kind must not pass for a commit.
    if not message.timestamp:
        raise OutcomeUnknown("the answer is no receipt")
    decline = Decline(Reason(message.reason), message.account) if message.reason else None
    return Receipt(message.timestamp, message.payer, decline)
