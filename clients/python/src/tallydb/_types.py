"""What the client takes and gives. proto/tallydb/v1/ledger.proto has the rules of each field."""

import os
import time
from collections.abc import Sequence
from dataclasses import KW_ONLY, dataclass
from datetime import UTC, date, datetime, timedelta
from enum import StrEnum
from typing import Literal, Self

EPOCH = datetime(1970, 1, 1, tzinfo=UTC)

Moment = int | datetime
"""A `timestamp` from an earlier answer, or a datetime that has a time zone."""


def new_id() -> str:
    """Makes a time-ordered id (UUID version 7). Store it first, to send the write again after a crash."""
    # RFC 9562: 48 bits of milliseconds, the version, the variant, and 74 random bits. Python has its
    # own only from 3.14.
    millis, noise = f"{time.time_ns() // 1_000_000:012x}", os.urandom(10).hex()
    variant = "89ab"[int(noise[-1], 16) & 3]
    return f"{millis[:8]}-{millis[8:]}-7{noise[:3]}-{variant}{noise[3:6]}-{noise[6:18]}"


def to_datetime(timestamp: int) -> datetime:
    return EPOCH + timedelta(microseconds=-(-timestamp // 1000))


@dataclass(frozen=True, slots=True)
class Timestamped:
    timestamp: int
    """Nanoseconds since the Unix epoch."""

    @property
    def time(self) -> datetime:
        """The timestamp, rounded up to a microsecond so that a read at this time includes it."""
        return to_datetime(self.timestamp)


@dataclass(frozen=True, slots=True)
class Leg:
    """One account's part in a transfer."""

    account: int
    amount: int
    """In minor units, such as cents. It is negative for a debit."""
    currency: str = "USD"
    _: KW_ONLY
    name: str | None = None
    """In a request, the account's name in place of its number, which is then 0."""

    @classmethod
    def named(cls, name: str, amount: int, currency: str = "USD") -> Self:
        """A leg for the account that has this name."""
        if not isinstance(name, str):
            raise TypeError(f"{name!r} is no name")
        return cls(0, amount, currency, name=name)


@dataclass(frozen=True, slots=True)
class TransferKey:
    """The identity of a transfer. In a request, any account that it debits will do as `payer`."""

    payer: int
    id: str


@dataclass(frozen=True, slots=True)
class Transfer:
    """A movement of money. Each account can be debited once under its id."""

    id: str
    legs: Sequence[Leg]
    """They sum to zero in each currency."""
    _: KW_ONLY
    metadata: str | None = None
    """Text to keep with it. SQL can look inside it if it is JSON."""
    reference: str | None = None
    """Such as an order's number. It is unique in the whole ledger, and finds the transfer."""
    reverses: TransferKey | None = None
    """The transfer that this one refunds. All its reversals together can never exceed it."""
    effective_at: date | None = None
    """The business date, from 1971 on. It never changes the timestamp.

    Give a datetime with a time zone, or a plain date. That comes back as its start in the ledger's zone.
    """
    tags: Sequence[str] = ()
    """Up to eight labels, by which it can be found. They need not be unique."""
    force: bool = False
    """Whether it passes limits and freezes. That needs the role of a treasurer or an admin."""
    up_to: bool = False
    """Whether it is a sweep, which moves what is available, and at most its two legs."""


class Reason(StrEnum):
    """Why a write was declined."""

    INSUFFICIENT_FUNDS = "insufficient_funds"
    UNKNOWN_ACCOUNT = "unknown_account"
    ACCOUNT_FROZEN = "account_frozen"
    ACCOUNT_CLOSED = "account_closed"
    CURRENCY_MISMATCH = "currency_mismatch"
    OVERFLOW = "overflow"
    TOO_MANY_HOLDS = "too_many_holds"
    UNKNOWN_HOLD = "unknown_hold"
    HOLD_CAPTURED = "hold_captured"
    HOLD_VOIDED = "hold_voided"
    HOLD_EXPIRED = "hold_expired"
    REFERENCE_TAKEN = "reference_taken"
    EXCEEDS_ORIGINAL = "exceeds_original"
    BATCH_DECLINED = "batch_declined"
    EXCEEDS_HOLD = "exceeds_hold"
    TOO_MANY_CAPTURES = "too_many_captures"
    ACCOUNT_NOT_EMPTY = "account_not_empty"
    PERIOD_CLOSED = "period_closed"
    LIMIT_EXCEEDED = "limit_exceeded"
    OTHER = "other"
    """A reason that is newer than this library."""

    @classmethod
    def _missing_(cls, value: object) -> "Reason":
        return cls.OTHER


@dataclass(frozen=True, slots=True)
class Decline:
    """The ledger's final "no". To try again, use a new id."""

    reason: Reason
    account: int
    """The account that the reason is true of."""


@dataclass(frozen=True, slots=True)
class Receipt(Timestamped):
    """The first and only outcome of a write."""

    payer: int
    decline: Decline | None
    """None if the write took effect."""
    expires_at: datetime | None = None
    """For a hold that was placed or adjusted: when it expires, by the lifetime that it was given then."""
    amount: int | None = None
    """For a sweep that committed: what it moved."""


@dataclass(frozen=True, slots=True)
class RecordedTransfer:
    transfer: Transfer
    receipt: Receipt
    hold: str | None
    """If it is a capture, the id of its hold."""


@dataclass(frozen=True, slots=True)
class RecordedCapture(Timestamped):
    id: str
    """Its own, or else the hold's."""
    legs: Sequence[Leg]


@dataclass(frozen=True, slots=True)
class RecordedHold:
    """A hold, the outcome of placing it, and what has become of it."""

    transfer: Transfer
    receipt: Receipt
    state: Literal["held", "captured", "voided", "expired", "declined"]
    captured: Sequence[Leg]
    """What has moved, all together."""
    captures: Sequence[RecordedCapture]
    expires_at: datetime | None = None
    """As in its receipt."""


@dataclass(frozen=True, slots=True, kw_only=True)
class Limits:
    """An account's limits. A write that would break one is declined, unless it is forced."""

    min_balance: int | None = None
    """No debit or hold may take what is available below this."""
    max_balance: int | None = None
    """No credit may take the balance above this."""
    block_debits: bool = False
    """Whether every debit, hold and capture is declined. Credits go on."""
    daily_debits: int | None = None
    """No debit or hold may take the day's debits, together with all that is held, above this."""


@dataclass(frozen=True, slots=True)
class Account(Timestamped):
    """An account at one moment."""

    id: int
    balance: int
    available: int
    """The balance, less the holds in force."""
    credit_limit: int
    currency: str
    allow_negative: bool
    state: Literal["open", "frozen", "closed"]
    name: str | None = None
    """Unless it was read by number and without details."""
    metadata: str | None = None
    """If it was read by name, or with details."""
    limits: Limits = Limits()
    debited_today: int | None = None
    """What its daily limit has counted today, if it has one."""


@dataclass(frozen=True, slots=True)
class Snapshot(Timestamped):
    """Balances at one moment."""

    balances: dict[int, int]
    """By account. Accounts that did not exist then are left out."""


@dataclass(frozen=True, slots=True)
class Entry(Timestamped):
    """What one transfer did to one account."""

    payer: int
    id: str
    amount: int
    balance: int
    """The balance afterwards."""
    metadata: str | None
    """This and the rest are the transfer's, if details were asked for."""
    reference: str | None
    effective_at: datetime | None
    legs: Sequence[Leg] = ()
    reverses: TransferKey | None = None
    hold: str | None = None
    """If it is a capture, the id of its hold."""
    tags: Sequence[str] = ()


@dataclass(frozen=True, slots=True)
class StatementPage:
    """Some of a period's entries, and the balances of the whole period."""

    entries: Sequence[Entry]
    opening: int
    closing: int
    currency: str


@dataclass(frozen=True, slots=True)
class AuditGroup:
    """One class of accounts in a trial balance."""

    prefix: str | None
    """None for the accounts that have no name."""
    accounts: int
    totals: dict[str, int]
    """By currency."""


@dataclass(frozen=True, slots=True)
class Audit(Timestamped):
    """The sum of all balances at one moment."""

    accounts: int
    totals: dict[str, int]
    """By currency."""
    balanced: bool
    digest: str | None = None
    """Of all history up to the timestamp, in hex, if that was asked for."""
    groups: tuple[AuditGroup, ...] = ()
    """The classes of a trial balance, in order of prefix, and last the accounts that have no name."""


@dataclass(frozen=True, slots=True)
class Change(Timestamped):
    """Something that committed. docs/developers/change-feed.md says which fields each kind has."""

    kind: str
    """Only a "transfer" moves money. Skip any kind that you do not know."""
    payer: int | None
    account: int | None
    id: str | None
    legs: Sequence[Leg]
    metadata: str | None
    reference: str | None
    reverses: TransferKey | None
    effective_at: datetime | None
    hold: str | None
    final: bool | None
    """Whether this capture ended its hold, and gave back what was left of it."""
    expires_at: datetime | None
    currency: str | None
    allow_negative: bool | None
    credit_limit: int | None
    name: str | None = None
    tags: Sequence[str] = ()
    force: bool = False
    up_to: bool = False
    through: date | None = None
    limits: Limits = Limits()


@dataclass(frozen=True, slots=True)
class ChangePage:
    changes: Sequence[Change]
    """Oldest first."""
    through: int
    """No change at or before this timestamp is still to come."""
    cursor: str
    """Store it with whatever you make of this page, and resume from it."""
