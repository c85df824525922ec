"""A library must leave a node that is cut off, whatever that node can still answer, and keep one that is not.

The nodes here are stand-ins, which send no heartbeats.
"""

import asyncio
import time
from collections.abc import AsyncIterator, Iterator
from contextlib import asynccontextmanager
from typing import Any

import grpc
from driver import Driver
from ordered_tries import HEADERS, RECEIPT, field, large_transfers, outcome

# The fields of a StreamRequest, and of a StreamAnswer.
TAG, CREATE_TRANSFER, GET_ACCOUNT = 1, 2, 3
PROBLEM, A_RECEIPT, AN_ACCOUNT = 2, 3, 4
# A node must be kept for longer than this. It is long, so that no busy machine passes for a silent node.
LONG_SILENCE_MS = 10_000


def payment(id: str) -> dict[str, Any]:
    return {"id": id, "legs": [{"account": 1, "amount": -5}, {"account": 2, "amount": 5}]}


def fields(message: bytes) -> Iterator[tuple[int, bytes]]:
    """The fields of a message in protobuf: integers as they are encoded, and short texts or messages."""
    while message:
        key = message[0]
        if key >= 128:
            key, message = key & 127 | message[1] << 7, message[1:]
        if key & 7 == 0:
            start, end = 1, next(place for place in range(1, len(message)) if message[place] < 128) + 1
        else:
            assert message[1] < 128
            start, end = 2, 2 + message[1]
        yield key >> 3, message[start:end]
        message = message[end:]


def refusal(code: str) -> bytes:
    return field(PROBLEM, field(3, code.encode()))


class Nodes:
    """Two nodes. The first to be sent the payment `stuck`, or a large batch, never commits it."""

    def __init__(self, refuses: bool) -> None:
        self.refuses = refuses
        self.faulty: int | None = None
        self.is_mended = False

    def is_faulty(self, node: int) -> bool:
        self.faulty = self.faulty or node
        return node == self.faulty and not self.is_mended

    def reply(self, node: int, request: dict[int, bytes]) -> bytes | None:
        if GET_ACCOUNT in request:
            return field(AN_ACCOUNT, b"")
        if b"invalid" in request[CREATE_TRANSFER]:
            return refusal("invalid")
        if b"stuck" in request[CREATE_TRANSFER] and self.is_faulty(node):
            return refusal("unavailable") if self.refuses else None
        return field(A_RECEIPT, b"\x10\x01")

    async def start(self, node: int) -> tuple[Any, str]:
        async def exchange(messages: AsyncIterator[bytes], context: Any) -> None:
            await context.send_initial_metadata(HEADERS)
            async for message in messages:
                for _, encoded in fields(message):
                    request = dict(fields(encoded))
                    if reply := self.reply(node, request):
                        await context.write(field(1, b"\x08" + request[TAG] + reply))

        async def create_transfers(_request: bytes, context: Any) -> bytes:
            if self.is_faulty(node) and not self.refuses:
                await asyncio.Future()
            await context.send_initial_metadata(HEADERS)
            return field(1, outcome("unavailable" if self.is_faulty(node) else RECEIPT))

        async def get_periods(_request: bytes, context: Any) -> bytes:
            if node == self.faulty:
                await asyncio.Future()
            await context.send_initial_metadata(HEADERS)
            return b""

        unary = grpc.unary_unary_rpc_method_handler
        services = {
            "tallydb.v1.LedgerStream": {"Exchange": grpc.stream_stream_rpc_method_handler(exchange)},
            "tallydb.v1.Ledger": {
                "CreateTransfers": unary(create_transfers),
                "GetPeriods": unary(get_periods),
            },
        }
        server = grpc.aio.server(
            handlers=[grpc.method_handlers_generic_handler(*it) for it in services.items()]
        )
        port = server.add_insecure_port("127.0.0.1:0")
        await server.start()
        return server, f"127.0.0.1:{port}"


@asynccontextmanager
async def connected(driver: Driver, refuses: bool, silence_ms: int) -> AsyncIterator[Nodes]:
    nodes = Nodes(refuses)
    servers, addresses = zip(await nodes.start(1), await nodes.start(2), strict=True)
    try:
        await driver.call(
            "connect", addresses=addresses, tls=False, ca=None, token=None, silenceTimeoutMs=silence_ms
        )
        yield nodes
        await driver.call("close")
    except Exception as failure:
        failure.add_note(f"with {driver.name}, and a node that {'refuses' if refuses else 'holds'} a payment")
        raise
    finally:
        for server in servers:
            await server.stop(None)


async def leaves(driver: Driver, refuses: bool) -> None:
    """It reads the past and sends invalid transfers all the while, and the node answers those."""
    async with connected(driver, refuses, 500):
        stuck = asyncio.create_task(driver.call("transfer", transfer=payment("stuck")))
        while not stuck.done():
            await driver.call("account", account=1, at=1_700_000_000 * 10**9)
            [error] = await driver.call("transferMany", transfers=[payment("invalid")])
            assert error["code"] in ("invalid", "outcome_unknown"), error
        assert (await stuck)["timestamp"] == 1
    async with connected(driver, refuses, 500):
        [result] = await driver.call("transferInOrder", transfers=large_transfers(1))
        assert "code" not in result, result


async def stays(driver: Driver) -> None:
    """Receipts show that the node reaches the cluster, and so do reads of the present."""
    async with connected(driver, True, LONG_SILENCE_MS) as nodes:
        stuck = asyncio.create_task(driver.call("transfer", transfer=payment("stuck")))
        for call, arguments in (("transfer", {"transfer": payment("other")}), ("account", {"account": 1})):
            end = time.monotonic() + LONG_SILENCE_MS / 1000 + 1
            while time.monotonic() < end:
                await driver.call(call, **arguments)
                await asyncio.sleep(0.1)
            assert not stuck.done(), f"it left a node that answered each call of {call}"
        nodes.is_mended = True
        await stuck


async def check(driver: Driver) -> None:
    await leaves(driver, refuses=False)
    await leaves(driver, refuses=True)
    await stays(driver)
