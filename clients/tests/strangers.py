"""A library keeps to one cluster from its first answer on.

The nodes here are stand-ins, which check the header `tallydb-history-seen` as a real node does.
"""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from typing import Any

import grpc
from cut_off import A_RECEIPT, CREATE_TRANSFER, TAG, fields, payment
from driver import CallFailed, Driver
from ordered_tries import field, large_transfers


class Node:
    """One address. Its stream does not open until `may_stream` is set."""

    def __init__(self, history: str) -> None:
        self.history = history
        self.stream_history: str | None = None
        self.is_asked_to_stream, self.may_stream = asyncio.Event(), asyncio.Event()
        self.payments = 0
        self.histories_of_batches: list[str | None] = []

    async def admit(self, history: str, context: Any) -> None:
        seen = dict(context.invocation_metadata()).get("tallydb-history-seen", "")
        if not history.startswith(seen):
            trailers = (("tallydb-code", "history_changed"),)
            await context.abort(grpc.StatusCode.FAILED_PRECONDITION, "another history", trailers)
        await context.send_initial_metadata([("tallydb-history", history)])

    async def exchange(self, messages: AsyncIterator[bytes], context: Any) -> None:
        self.is_asked_to_stream.set()
        await self.may_stream.wait()
        await self.admit(self.stream_history or self.history, context)
        async for message in messages:
            for _, encoded in fields(message):
                request = dict(fields(encoded))
                self.payments += CREATE_TRANSFER in request
                await context.write(field(1, b"\x08" + request[TAG] + self.reply(request)))

    def reply(self, _request: dict[int, bytes]) -> bytes:
        return field(A_RECEIPT, b"\x10\x01")

    async def unary(self, _request: bytes, context: Any) -> bytes:
        await self.admit(self.history, context)
        return b""

    async def large_batch(self, request: bytes, context: Any) -> bytes:
        self.histories_of_batches.append(dict(context.invocation_metadata()).get("tallydb-history-seen"))
        return await self.unary(request, context)


@asynccontextmanager
async def connected(driver: Driver, node: Node) -> AsyncIterator[None]:
    unary = grpc.unary_unary_rpc_method_handler(node.unary)
    services = {
        "tallydb.v1.LedgerStream": {"Exchange": grpc.stream_stream_rpc_method_handler(node.exchange)},
        "tallydb.v1.Ledger": {
            "RunAudit": unary,
            "GetPeriods": unary,
            "CreateTransfers": grpc.unary_unary_rpc_method_handler(node.large_batch),
        },
        "tallydb.v1.Changes": {"ListChanges": unary},
    }
    server = grpc.aio.server(handlers=[grpc.method_handlers_generic_handler(*it) for it in services.items()])
    address = f"127.0.0.1:{server.add_insecure_port('127.0.0.1:0')}"
    await server.start()
    try:
        plain = {"tls": False, "ca": None, "token": None, "silenceTimeoutMs": 60_000}
        await driver.call("connect", addresses=[address], **plain)
        yield
        await driver.call("close")
    except Exception as failure:
        failure.add_note(f"with {driver.name}")
        raise
    finally:
        await server.stop(None)


async def refusal(driver: Driver, call: str, **arguments: Any) -> Any:
    try:
        answer = await driver.call(call, **arguments)
    except CallFailed as failure:
        return failure.args[0]["code"]
    raise AssertionError(f"{call} gave {answer}")


async def keeps_to_part_of_an_id(driver: Driver) -> None:
    """Its first node knows only its cluster. Later the client learns the rest, and keeps to that too."""
    async with connected(driver, node := Node("old@")):
        await driver.call("audit")
        node.history = "new@1"
        assert await refusal(driver, "audit") == "history_changed"
        node.history = "old@1"
        await driver.call("audit")
        assert await driver.call("history") == "old@1"
        node.history = "old@2"
        assert await refusal(driver, "audit") == "history_changed"


async def leaves_a_stream_that_was_opening(driver: Driver) -> None:
    """The stream was asked for before any history was known, and another cluster opens it."""
    async with connected(driver, node := Node("old@1")):
        await node.is_asked_to_stream.wait()
        await driver.call("audit")
        node.stream_history = "new@1"
        node.may_stream.set()
        assert await refusal(driver, "transfer", transfer=payment("astray")) == "history_changed"
        assert node.payments == 0


async def holds_a_large_first_batch_to_one_cluster(driver: Driver) -> None:
    """Bug 485. No stream has named the history, and without one a retry could commit in another cluster."""
    async with connected(driver, node := Node("old@1")):
        await driver.call("transferInOrder", transfers=large_transfers(2))
    assert node.histories_of_batches == ["old@1"], driver.name


async def check(driver: Driver) -> None:
    await keeps_to_part_of_an_id(driver)
    await leaves_a_stream_that_was_opening(driver)
    await holds_a_large_first_batch_to_one_cluster(driver)
