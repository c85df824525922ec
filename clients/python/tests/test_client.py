"""What only Python can get wrong, and needs no cluster. The shared scenarios are in clients/tests."""

import math
import threading
import time
import unittest
from array import array
from collections import UserString, deque
from datetime import UTC, date, datetime, timedelta
from decimal import Decimal

from tallydb import (
    Client,
    ClockUncertain,
    Closed,
    Invalid,
    Leg,
    Reason,
    Transfer,
    TransferKey,
    _calls,
    _messages,
)
from tallydb.v1.ledger_pb2 import Entry
from tallydb.v1.stream_pb2 import StreamAnswer


class Test(unittest.TestCase):
    def setUp(self):
        self.client = self.enterContext(Client(["127.0.0.1:1"], timeout=0.1))

    def test_the_last_moment_of_a_business_day_stays_in_that_day(self):
        last = int(datetime(2027, 1, 1, tzinfo=UTC).timestamp()) * 10**9 - 1
        self.assertEqual(_messages.from_entry(Entry(effective_at=last)).effective_at.year, 2026)

    def test_a_datetime_with_nanoseconds_keeps_them(self):
        class Exact(datetime):
            nanosecond = 7

        self.assertEqual(_messages.to_timestamp(Exact(1970, 1, 1, 0, 0, 1, 2, UTC)), 1_000_002_007)

    def test_a_leg_holds_only_exact_integers(self):
        for leg in (
            Leg(1, 2.5),
            Leg(1, Decimal("2.5")),
            Leg(1, 2**63),
            Leg(-1, 1),
            Leg(None, 1),
            Leg(1, "1"),
            Leg(1, None),
            Leg(1, True),
            Leg(1, 2.0),
        ):
            with self.subTest(leg), self.assertRaises(Invalid):
                self.client.transfer(Transfer("id", [leg]))

    def test_none_is_neither_account_0_nor_a_flag(self):
        client, legs = self.client, [Leg(1, -5), Leg(2, 5)]
        calls = [
            lambda: client.open_account(None),
            lambda: client.account(None),
            lambda: next(client.statement(None)),
            lambda: next(client.changes(cursor=5)),
            lambda: next(client.changes(after=5)),
            lambda: next(client.statement(1, oldest_first="false")),
            lambda: client.find_transfer(None, "id"),
            lambda: client.find_hold(None, "id"),
            lambda: client.void_hold(None, "id"),
            lambda: client.capture_hold(None, "id"),
            lambda: client.capture_hold(1, "id", final=None),
            lambda: client.transfer(Transfer("id", legs, reverses=TransferKey(None, "sale"))),
        ]
        for number, call in enumerate(calls):
            with self.subTest(number), self.assertRaises(Invalid):
                call()

    def test_none_is_no_amount_and_no_text(self) -> None:
        client, legs, empty = self.client, [Leg(1, -5), Leg(2, 5)], [Leg(1, None), Leg(2, None)]
        calls = [
            lambda: client.place_hold(Transfer("id", empty), timedelta(1)),
            lambda: client.adjust_hold(1, "hold", "id", legs=empty),
            lambda: client.capture_hold(1, "hold", legs=empty),
            lambda: client.transfer_in_order([Transfer("id", empty)]),
            lambda: client.transfer(Transfer("id", [Leg(1, -5, None), Leg(2, 5, None)])),
            lambda: client.transfer(Transfer(None, legs)),
            lambda: client.transfer(Transfer("id", legs, reverses=TransferKey(1, None))),
            lambda: client.adjust_hold(1, "hold", None, legs=legs),
            lambda: client.void_hold(1, None),
            lambda: client.open_account(1, currency=None),
            lambda: client.open_named_account(None, id=51),
            lambda: client.set_credit_limit(1, "id", None),
            lambda: client.close_period(None, date(2026, 1, 1)),
            lambda: client.close_period("id", None),
            lambda: client.find_account(None),
            lambda: client.find_transfer_by_reference(None),
            lambda: next(client.accounts(None)),
            lambda: next(client.tagged_transfers(None)),
        ]
        for number, call in enumerate(calls):
            with self.subTest(number), self.assertRaises(Invalid):
                call()

    def test_what_python_would_convert_is_still_of_the_wrong_type(self):
        client, legs = self.client, [Leg(1, -5), Leg(2, 5)]
        calls = [
            lambda: client.transfer(Transfer("id", [Leg(2, -5), Leg(True, 5)])),
            lambda: client.open_account(False),
            lambda: client.set_credit_limit(1, "id", True),
            lambda: client.transfer(Transfer("id", legs, tags={"shop": "7"})),
            lambda: client.transfer(Transfer("id", legs, tags=iter(["shop"]))),
            lambda: client.balances(b"12"),
            lambda: client.capture_hold(1, "id", legs={}),
            lambda: client.capture_hold(1, "id", legs=""),
            lambda: client.capture_hold(1, "id", legs=iter([])),
            lambda: next(client.statement(1, details=2**64)),
            lambda: client.transfer(Transfer(b"id", legs)),
            lambda: client.transfer(Transfer("id", legs, metadata=b"text")),
        ]
        for number, call in enumerate(calls):
            with self.subTest(number), self.assertRaises(Invalid):
                call()

    def test_nothing_that_is_empty_passes_for_no_legs(self):
        for legs in ([], (), bytearray(), memoryview(b""), range(0), array("q"), UserString(""), set(), None):
            with self.subTest(legs), self.assertRaises(Invalid):
                self.client.capture_hold(1, "id", legs=legs)
        _calls.capture_hold(1, "id", None, deque([Leg(1, -5), Leg(2, 5)]), True)

    def test_an_iterator_is_no_list_of_legs_since_a_retry_would_find_it_empty(self):
        with self.assertRaises(Invalid):
            self.client.transfer(Transfer("id", iter([Leg(1, -5), Leg(2, 5)])))

    def test_a_call_with_an_endless_timeout_waits_until_the_client_is_closed(self):
        threading.Timer(0.2, self.client.close).start()
        with self.assertRaises(Closed):
            self.client.with_timeout(math.inf).transfer(Transfer("id", [Leg(1, -5), Leg(2, 5)]))

    def test_a_period_that_has_ended_is_not_cut_short_by_slow_clocks(self):
        now, hour = time.time_ns(), 3600 * 10**9
        answer = StreamAnswer(statement={"through": now - hour, "currency": "USD"})
        _calls.statement(1, None, now + hour, False, False).decode(answer)
        with self.assertRaises(ClockUncertain):
            _calls.statement(1, None, now, False, False).decode(answer)

    def test_a_time_needs_a_zone(self):
        with self.assertRaises(Invalid):
            self.client.account(1, at=datetime(2027, 1, 1))

    def test_a_newer_reason_is_still_a_decline(self):
        self.assertIs(Reason("from_the_future"), Reason.OTHER)

    def test_a_token_needs_tls(self):
        with self.assertRaises(ValueError):
            Client(["127.0.0.1:1"], token="secret")

    def test_a_token_that_cannot_be_sent_is_refused_at_once(self):
        with self.assertRaises(ValueError):
            Client(["127.0.0.1:1"], tls=True, token="secret\n")
