"""What a library says of each item of an ordered batch must be true of all its tries together.

The node here is a stand-in, which answers each try from a script. A large batch comes as a unary call, and
the same must hold of it.
"""

import asyncio
from collections.abc import AsyncIterator
from itertools import product
from typing import Any

import grpc
from driver import Driver

# A try's answer is a code for each item, or one code for the whole try. With LOST, the stream breaks.
Try = list[str] | str
LOST, RECEIPT = "lost", "receipt"
# Before a try's answer, the node sends heartbeats or answers probes for longer than the silence allowed.
SLOW, SILENCE_MS = "slow", 10_000
HEADERS = [("tallydb-history", "books@1")]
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
    key = number << 3 | 2
    assert len(value) < 128
    return bytes([*([key] if key < 128 else [key & 127 | 128, key >> 7]), len(value)]) + value


def outcome(code: str) -> bytes:
    """A TransferResult."""
    return field(1, b"\x10\x01") if code == RECEIPT else field(2, field(3, code.encode()))


def small_transfers(count: int) -> list[dict[str, Any]]:
    legs = [{"account": 1, "amount": -5}, {"account": 2, "amount": 5}]
    return [{"id": str(place), "legs": legs} for place in range(count)]


def large_transfers(count: int) -> list[dict[str, Any]]:
    """Together they are more than a stream's message can hold."""
    return [it | {"metadata": "x" * ((1 << 20) // count)} for it in small_transfers(count)]


def encode(request: bytes, answer: Try) -> bytes:
    """The StreamAnswers for a StreamRequests that has one request, whose first field is its tag."""

    def after_integer(start: int) -> int:
        return next(place for place in range(start, len(request)) if request[place] < 128) + 1

    start = after_integer(1)
    tag = request[start : after_integer(start + 1)]
    if isinstance(answer, str):
        return field(1, tag + outcome(answer))
    return field(1, tag + field(11, b"".join(field(1, outcome(code)) for code in answer)))


async def play(driver: Driver, tries: list[Try], transfers: list[dict[str, Any]]) -> list[str]:
    probes: asyncio.Queue[None] = asyncio.Queue()

    async def exchange(requests: AsyncIterator[bytes], context: Any) -> None:
        await context.send_initial_metadata(HEADERS)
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

    async def create_transfers(_request: bytes, context: Any) -> bytes:
        if tries[0] == SLOW:
            del tries[0]
            await probes.get()  # The read before the write is no probe.
            for _ in range(5):  # A library asks four times within the silence.
                await probes.get()
        if isinstance(answer := tries.pop(0), str):
            trailers = () if answer == LOST else (("tallydb-code", answer),)
            await context.abort(grpc.StatusCode.UNAVAILABLE, "", trailers)
        await context.send_initial_metadata(HEADERS)
        return b"".join(field(1, outcome(code)) for code in answer)

    async def get_periods(_request: bytes, context: Any) -> bytes:
        await context.send_initial_metadata(HEADERS)
        probes.put_nowait(None)
        return b""

    unary = grpc.unary_unary_rpc_method_handler
    services = {
        "tallydb.v1.LedgerStream": {"Exchange": grpc.stream_stream_rpc_method_handler(exchange)},
        "tallydb.v1.Ledger": {"CreateTransfers": unary(create_transfers), "GetPeriods": unary(get_periods)},
    }
    server = grpc.aio.server(handlers=[grpc.method_handlers_generic_handler(*it) for it in services.items()])
    addresses = [f"127.0.0.1:{server.add_insecure_port('127.0.0.1:0')}"]
    await server.start()
    try:
        await driver.call(
            "connect", addresses=addresses, tls=False, ca=None, token=None, silenceTimeoutMs=SILENCE_MS
        )
        results = await driver.call("transferInOrder", transfers=transfers)
        await driver.call("close")
    finally:
        await server.stop(None)
    return [it.get("code", RECEIPT) for it in results]


async def check(driver: Driver) -> None:
    for make, (tries, want) in product((small_transfers, large_transfers), CASES):
        left = list(tries)
        got = await play(driver, left, make(len(want)))
        assert (got, left) == (want, []), f"{driver.name} made {got} of {tries}, and left {left} untried"
