"""What a library says of each item of an ordered batch must be true of all its tries together.

The node here is a stand-in, which answers each try from a script.
"""

import asyncio
from collections.abc import AsyncIterator
from typing import Any

import grpc
from driver import Driver

# A try's answer is a code for each item, or one code for the whole try. With LOST, the stream breaks.
Try = list[str] | str
LOST, RECEIPT = "lost", "receipt"
# Before a try's answer, the node sends heartbeats for longer than the silence that the library allows.
SLOW, SILENCE_MS = "slow", 10_000
# The answers to the tries, and what the library must make of them.
CASES: list[tuple[list[Try], list[str]]] = [
    ([["invalid", "forbidden", RECEIPT]], ["invalid", "forbidden", RECEIPT]),
    (
        [LOST, ["invalid", "forbidden", "id_conflict", RECEIPT]],
        ["outcome_unknown", "outcome_unknown", "id_conflict", RECEIPT],
    ),
    ([SLOW, ["invalid", RECEIPT]], ["invalid", RECEIPT]),
    ([["invalid", "outcome_unknown"], ["invalid", RECEIPT]], ["invalid", RECEIPT]),
    (
        [[RECEIPT, "outcome_unknown", "unavailable"], ["unavailable"] * 3, "unauthenticated"],
        [RECEIPT, "outcome_unknown", "unavailable"],
    ),
    ([[RECEIPT, "overloaded"], LOST, "unauthenticated"], [RECEIPT, "outcome_unknown"]),
]


def field(number: int, value: bytes) -> bytes:
    """A short field of text or a message, in protobuf."""
    assert number < 16 and len(value) < 128
    return bytes([number << 3 | 2, len(value)]) + value


def encode(request: bytes, answer: Try) -> bytes:
    """The StreamAnswers for a StreamRequests that has one request, whose first field is its tag."""

    def after_integer(start: int) -> int:
        return next(place for place in range(start, len(request)) if request[place] < 128) + 1

    def outcome(code: str) -> bytes:
        return field(1, b"\x10\x01") if code == RECEIPT else field(2, field(3, code.encode()))

    start = after_integer(1)
    tag = request[start : after_integer(start + 1)]
    if isinstance(answer, str):
        return field(1, tag + outcome(answer))
    return field(1, tag + field(11, b"".join(field(1, outcome(code)) for code in answer)))


async def play(driver: Driver, tries: list[Try], count: int) -> list[str]:
    async def exchange(requests: AsyncIterator[bytes], context: Any) -> None:
        await context.send_initial_metadata([("node", "1")])
        async for request in requests:
            if tries[0] == SLOW:
                del tries[0]
                assert dict(context.invocation_metadata())["tallydb-heartbeat-ms"] == str(SILENCE_MS // 4)
                for _ in range(SILENCE_MS // 100 + 10):
                    await asyncio.sleep(0.1)
                    await context.write(b"")
            if (answer := tries.pop(0)) == LOST:
                await context.abort(grpc.StatusCode.UNAVAILABLE)
            await context.write(encode(request, answer))

    methods = {"Exchange": grpc.stream_stream_rpc_method_handler(exchange)}
    server = grpc.aio.server(
        handlers=[grpc.method_handlers_generic_handler("tallydb.v1.LedgerStream", methods)]
    )
    addresses = [f"127.0.0.1:{server.add_insecure_port('127.0.0.1:0')}"]
    await server.start()
    try:
        await driver.call(
            "connect", addresses=addresses, tls=False, ca=None, token=None, silenceTimeoutMs=SILENCE_MS
        )
        legs = [{"account": 1, "amount": -5}, {"account": 2, "amount": 5}]
        transfers = [{"id": str(place), "legs": legs} for place in range(count)]
        results = await driver.call("transferInOrder", transfers=transfers)
        await driver.call("close")
    finally:
        await server.stop(None)
    return [it.get("code", RECEIPT) for it in results]


async def check(driver: Driver) -> None:
    for tries, want in CASES:
        left = list(tries)
        got = await play(driver, left, len(want))
        assert (got, left) == (want, []), f"{driver.name} made {got} of {tries}, and left {left} untried"
