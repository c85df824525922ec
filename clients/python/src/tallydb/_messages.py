"""Between the library's types and protobuf's."""

from collections.abc import Callable, Sequence, Set
from dataclasses import replace
from datetime import date, datetime, timedelta
from operator import index
from typing import Any, SupportsIndex

from ._errors import Error, Invalid, OutcomeUnknown, from_problem
from ._types import (
    EPOCH,
    Account,
    Change,
    Decline,
    Entry,
    Leg,
    Limits,
    Moment,
    Reason,
    Receipt,
    RecordedCapture,
    RecordedHold,
    RecordedTransfer,
    Transfer,
    TransferKey,
    to_datetime,
)

LAST_TIMESTAMP = 2**63 - 1
_NO_LIMITS = Limits()


def to_timestamp(moment: Moment | None) -> int | None:
    """For a read. A datetime that no timestamp can hold becomes the first timestamp or the last."""
    timestamp = to_exact_timestamp(moment)
    if timestamp is None or not isinstance(moment, datetime):
        return timestamp
    return max(0, min(timestamp, LAST_TIMESTAMP))


def to_exact_timestamp(moment: Moment | None) -> int | None:
    if moment is None:
        return None
    if not isinstance(moment, datetime | SupportsIndex):
        raise TypeError(f"{moment!r} is neither a datetime with a time zone nor a count of nanoseconds")
    if not isinstance(moment, datetime):
        return to_integer(moment)
    if moment.utcoffset() is None:
        raise Invalid(f"{moment} has no time zone")
    # A pandas.Timestamp is a datetime that also has nanoseconds.
    nanoseconds: int = getattr(moment, "nanosecond", 0)
    return (moment - EPOCH) // timedelta(microseconds=1) * 1000 + nanoseconds


def to_day(day: date | None) -> str | None:
    if day is None:
        return None
    # A datetime is a date too, but of no one day until its time zone is settled.
    if isinstance(day, datetime) or not isinstance(day, date):
        raise TypeError(f"{day!r} is no date")
    return day.isoformat()


def to_business_date(given: date | None) -> dict[str, int | str | None]:
    if isinstance(given, datetime) or not isinstance(given, date):
        return {"effective_at": to_exact_timestamp(given)}
    # A release that has no time zones takes the day's start in UTC.
    start = EPOCH + (given - EPOCH.date())
    return {"effective_at": to_exact_timestamp(start), "effective_day": to_day(given)}


def _business_date(timestamp: int) -> datetime:
    """Rounds down, since the last moment of a day must stay in that day."""
    return EPOCH + timedelta(microseconds=timestamp // 1000)


def to_integer(value: int) -> int:
    """Protobuf would take None for 0, and Python would take True for 1."""
    if isinstance(value, bool):
        raise TypeError(f"{value!r} is no integer")
    return index(value)


def to_optional_integer(value: int | None) -> int | None:
    return None if value is None else to_integer(value)


def to_text(value: str) -> str:
    """Protobuf would take None for empty text, or for a field that was left out."""
    if not isinstance(value, str):
        raise TypeError(f"{value!r} is no text")
    return value


def check_texts(request: object) -> None:
    """Protobuf would decode bytes as if they were text."""
    if isinstance(request, bytes):
        raise TypeError(f"{request!r} is bytes, not text")
    if isinstance(request, dict):
        request = list(request.values())
    if isinstance(request, list):
        for part in request:
            check_texts(part)


def to_flag(value: bool) -> bool:
    if not isinstance(value, bool):
        raise TypeError(f"{value!r} is neither True nor False")
    return value


def to_legs(legs: Sequence[Leg]) -> list[dict[str, Any]]:
    if not (isinstance(legs, list | tuple) or (isinstance(legs, Sequence) and len(legs) > 0)):
        raise TypeError(f"{legs!r} is no list of legs")
    return [
        {
            "account": to_integer(leg.account),
            "amount": to_integer(leg.amount),
            "currency": to_text(leg.currency),
            "name": leg.name,
        }
        for leg in legs
    ]


class _LeftOut(tuple[Leg, ...]):
    def __repr__(self) -> str:
        return "LEFT_OUT"


LEFT_OUT = _LeftOut()
"""The default of optional legs. A caller's mistake can give None or an empty list, but not this."""


def to_optional_legs(legs: Sequence[Leg]) -> list[dict[str, Any]]:
    """In protobuf an empty list would pass for none, and a capture would take all of its hold."""
    given = to_legs(legs)
    if not given and legs is not LEFT_OUT:
        raise Invalid("legs: must not be empty; give some, or leave them out", "legs")
    return given


def _from_legs(messages: Any) -> list[Leg]:
    return [Leg(leg.account, leg.amount, leg.currency) for leg in messages]


def optional(message: Any, name: str, convert: Callable[[Any], Any] = lambda value: value) -> Any:
    return convert(getattr(message, name)) if message.HasField(name) else None


def to_transfer(transfer: Transfer) -> dict[str, Any]:
    original = transfer.reverses
    if isinstance(transfer.tags, str) or not isinstance(transfer.tags, Sequence | Set):
        raise TypeError(f"{transfer.tags!r} is no list of tags")
    return {
        "id": to_text(transfer.id),
        "legs": to_legs(transfer.legs),
        "metadata": transfer.metadata,
        "reference": transfer.reference,
        "reverses": None
        if original is None
        else {"payer": to_integer(original.payer), "id": to_text(original.id)},
        **to_business_date(transfer.effective_at),
        "tags": list(transfer.tags),
        "force": to_flag(transfer.force) or None,
        "up_to": to_flag(transfer.up_to) or None,
    }


def _from_key(key: Any) -> TransferKey:
    return TransferKey(key.payer, key.id)


def _details(message: Any) -> dict[str, Any]:
    """What a transfer, its entries and its change in the feed all have."""
    return {
        "metadata": optional(message, "metadata"),
        "reference": optional(message, "reference"),
        "effective_at": optional(message, "effective_at", _business_date),
    }


def _limits(it: Any) -> Limits:
    amounts = {name: optional(it, name) for name in ("min_balance", "max_balance", "daily_debits")}
    return Limits(block_debits=it.block_debits, **amounts)


def from_account(it: Any) -> Account:
    return Account(
        it.timestamp,
        it.id,
        it.balance,
        it.available,
        it.credit_limit,
        it.currency,
        it.allow_negative,
        it.state,
        optional(it, "name"),
        optional(it, "metadata"),
        _limits(it),
        optional(it, "debited_today"),
    )


def from_entry(it: Any) -> Entry:
    return Entry(
        it.timestamp,
        it.payer,
        it.id,
        it.amount,
        it.balance,
        legs=tuple(_from_legs(it.legs)),
        reverses=optional(it, "reverses", _from_key),
        hold=optional(it, "hold"),
        tags=tuple(it.tags),
        **_details(it),
    )


def from_change(it: Any) -> Change:
    plain = ("payer", "account", "id", "hold", "final", "currency", "allow_negative", "credit_limit", "name")
    return Change(
        timestamp=it.timestamp,
        kind=it.kind,
        legs=_from_legs(it.legs),
        reverses=optional(it, "reverses", _from_key),
        expires_at=optional(it, "expires_at", to_datetime),
        tags=tuple(it.tags),
        force=it.force,
        up_to=it.up_to,
        through=optional(it, "through", date.fromisoformat),
        limits=_limits(it) if it.kind == "limits_set" else _NO_LIMITS,
        **_details(it),
        **{name: optional(it, name) for name in plain},
    )


def decode_transfer(answer: Any) -> RecordedTransfer:
    return from_transfer(answer.transfer)


def from_transfer(it: Any) -> RecordedTransfer:
    transfer = Transfer(
        it.id,
        _from_legs(it.legs),
        reverses=optional(it, "reverses", _from_key),
        tags=tuple(it.tags),
        force=it.force,
        up_to=it.up_to,
        **_details(it),
    )
    return RecordedTransfer(transfer, _from_transfer_receipt(it), optional(it, "hold"))


def decode_hold(answer: Any) -> RecordedHold:
    return from_hold(answer.hold)


def from_hold(it: Any) -> RecordedHold:
    hold = Transfer(
        it.id,
        _from_legs(it.legs),
        metadata=optional(it, "metadata"),
        reference=optional(it, "reference"),
        reverses=optional(it, "reverses", _from_key),
        tags=tuple(it.tags),
    )
    captures = [RecordedCapture(each.timestamp, each.id, _from_legs(each.legs)) for each in it.captures]
    receipt = from_hold_receipt(it)
    return RecordedHold(hold, receipt, it.status, _from_legs(it.captured), captures, receipt.expires_at)


def from_hold_receipt(message: Any) -> Receipt:
    return replace(_from_receipt(message), expires_at=optional(message, "expires_at", to_datetime))


def decode_receipt(answer: Any) -> Receipt:
    return _from_transfer_receipt(answer.receipt)


def _from_transfer_receipt(message: Any) -> Receipt:
    receipt = _from_receipt(message)
    return replace(receipt, amount=message.amount) if message.HasField("amount") else receipt


def from_result(result: Any) -> Receipt | Error:
    return from_problem(result.problem) if result.HasField("problem") else decode_receipt(result)


def _from_receipt(message: Any) -> Receipt:
    """Takes any message that has a receipt's fields."""
    # Every outcome has a timestamp. An answer of another kind must not pass for a commit.
    if not message.timestamp:
        raise OutcomeUnknown("the answer is no receipt")
    decline = Decline(Reason(message.reason), message.account) if message.reason else None
    return Receipt(message.timestamp, message.payer, decline)
