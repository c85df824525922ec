"""A node drops the fields that it does not know. A library must refuse what an older one would ignore.

The nodes here are stand-ins for earlier releases.
"""

from typing import Any

from cut_off import fields, payment
from driver import Driver
from ordered_tries import field, large_transfers
from strangers import Node, connected, refusal

# For each field of a StreamRequest that asks for a list, the field of the StreamAnswer.
LISTS = {6: 7, 15: 12, 22: 21, 23: 12}
LIST_CALLS = {"holds": {"account": 1}, "taggedTransfers": {"label": "sale"}, "taggedHolds": {"label": "sale"}}
# A page of 2fc6029d that is not the last: its field 2, a number, is where to go on.
OLD_PAGE = b"\x10\x07"
# Records with a status, a timestamp and an id.
HOLD = field(1, b"held") + b"\x18\x01" + field(12, b"a")
TRANSFER = field(1, b"committed") + b"\x10\x01" + field(8, b"a")
# An Audit message of one account, that is balanced and has no groups.
AUDIT = b"\x08\x01\x10\x01\x20\x01"


class WithoutCursors(Node):
    """Like 2fc6029d. It also knows nothing of a statement's balances, or of an audit's groups."""

    def __init__(self, page: bytes) -> None:
        super().__init__("old@1")
        self.page = page
        self.may_stream.set()

    def reply(self, request: dict[int, bytes]) -> bytes:
        [call] = request.keys() & LISTS.keys()
        return field(LISTS[call], self.page)

    async def unary(self, request: bytes, context: Any) -> bytes:
        await super().unary(request, context)
        # The feed's request always has `wait_ms`, which is its field 3.
        return b"" if 3 in dict(fields(request)) else AUDIT


class OlderAfterOnePage(WithoutCursors):
    """This release gives a list's first page. An older one then drops the cursor, and gives all."""

    def reply(self, request: dict[int, bytes]) -> bytes:
        [call] = request.keys() & LISTS.keys()
        record = HOLD if LISTS[call] == 12 else TRANSFER
        more = b"" if b"onward" in request[call] else b"\x10\x01" + field(3, b"onward")
        return field(LISTS[call], field(1, record) + more)


class WithoutHistories(Node):
    """Like 1053b3a0, once `is_older` is set. It would drop `up_to`, `force` and more."""

    def __init__(self) -> None:
        super().__init__("old@1")
        self.is_older = False

    async def admit(self, history: str, context: Any) -> None:
        if not self.is_older:
            return await super().admit(history, context)
        await context.send_initial_metadata([("date", "today")])


class OlderAfterOneRead(WithoutHistories):
    """Its address leads to the older release for one write, just after a library's read."""

    async def large_batch(self, request: bytes, context: Any) -> bytes:
        self.is_older = not self.histories_of_batches
        answer = await super().large_batch(request, context)
        self.is_older = False
        return answer


async def needs_cursors(driver: Driver) -> None:
    async with connected(driver, WithoutCursors(OLD_PAGE)):
        assert await refusal(driver, "changes", untilId="none") == "invalid"
        assert await refusal(driver, "statement", account=1) == "invalid"
    for node in WithoutCursors(OLD_PAGE), OlderAfterOnePage(b""):
        async with connected(driver, node):
            for call, arguments in LIST_CALLS.items():
                assert await refusal(driver, call, **arguments) == "invalid"


async def needs_balances_and_groups(driver: Driver) -> None:
    async with connected(driver, WithoutCursors(b"")):
        for call in "statement", "statementPages":
            assert await refusal(driver, call, account=1, afterDay="2024-11-30") == "invalid"
        assert await refusal(driver, "audit", depth=1) == "invalid"
        assert (await driver.call("audit"))["balanced"]
        assert await driver.call("holds", account=1) == []


async def writes_nothing_without_a_history(driver: Driver) -> None:
    for has_met_this_release in False, True:
        async with connected(driver, node := WithoutHistories()):
            if has_met_this_release:
                await driver.call("audit")
            node.is_older = True
            node.may_stream.set()
            assert await refusal(driver, "transfer", transfer=payment("sweep")) == "invalid"
            assert await refusal(driver, "transferInOrder", transfers=large_transfers(2)) == "invalid"
            assert await refusal(driver, "audit", prefix="shop/") == "invalid"
        assert (node.payments, node.histories_of_batches) == (0, []), driver.name
    # That write is in doubt, so it must be sent again, and neither be taken nor be called invalid.
    async with connected(driver, node := OlderAfterOneRead()):
        await driver.call("transferInOrder", transfers=large_transfers(2))
    assert len(node.histories_of_batches) == 2, driver.name


async def check(driver: Driver) -> None:
    await needs_cursors(driver)
    await needs_balances_and_groups(driver)
    await writes_nothing_without_a_history(driver)
