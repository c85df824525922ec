"""A library sends nothing twice because its whole network is late. With one address, it connects anew to
leave a node.

The nodes are the stand-ins of cut_off.py, behind a proxy that loses nothing.
"""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress
from typing import Any

from cut_off import CREATE_TRANSFER, Nodes, payment
from driver import Driver
from ordered_tries import large_transfers

SILENCE_MS = 500


class Counting(Nodes):
    def __init__(self) -> None:
        super().__init__(refuses=False)
        self.payments = 0

    def reply(self, node: int, request: dict[int, bytes]) -> bytes | None:
        self.payments += CREATE_TRANSFER in request
        return super().reply(node, request)


class Proxy:
    """Leads each new connection to the first node that is not faulty, as a load balancer does."""

    def __init__(self, nodes: Nodes, targets: list[str]) -> None:
        self.nodes, self.targets = nodes, targets
        self.accepts, self.answers = asyncio.Event(), asyncio.Event()
        self.accepts.set()
        self.answers.set()

    async def serve(self, from_client: asyncio.StreamReader, to_client: asyncio.StreamWriter) -> None:
        with suppress(asyncio.CancelledError):
            await self.accepts.wait()
            host, port = self.targets[self.nodes.faulty == 1].split(":")
            from_node, to_node = await asyncio.open_connection(host, port)
            ways = self.carry(from_client, to_node, None), self.carry(from_node, to_client, self.answers)
            await asyncio.gather(*ways, return_exceptions=True)

    async def carry(
        self, source: asyncio.StreamReader, sink: asyncio.StreamWriter, gate: asyncio.Event | None
    ) -> None:
        try:
            while data := await source.read(65536):
                if gate:
                    await gate.wait()
                sink.write(data)
        finally:
            sink.close()


@asynccontextmanager
async def behind_one_address(driver: Driver) -> AsyncIterator[tuple[Counting, Proxy]]:
    nodes = Counting()
    servers: tuple[Any, ...]
    servers, targets = zip(await nodes.start(1), await nodes.start(2), strict=True)
    proxy = Proxy(nodes, list(targets))
    listener = await asyncio.start_server(proxy.serve, "127.0.0.1", 0)
    addresses = [f"127.0.0.1:{listener.sockets[0].getsockname()[1]}"]
    try:
        await driver.call(
            "connect", addresses=addresses, tls=False, ca=None, token=None, silenceTimeoutMs=SILENCE_MS
        )
        await driver.call("account", account=1)
        yield nodes, proxy
        await driver.call("close")
    except Exception as failure:
        failure.add_note(f"with {driver.name}")
        raise
    finally:
        listener.close()
        for server in servers:
            await server.stop(None)


async def check(driver: Driver) -> None:
    async with behind_one_address(driver) as (nodes, proxy):
        proxy.answers.clear()
        proxy.accepts.clear()
        paid = asyncio.create_task(driver.call("transfer", transfer=payment("late")))
        await asyncio.sleep(4 * SILENCE_MS / 1000)
        proxy.answers.set()
        await paid
        assert nodes.payments == 1
        proxy.accepts.set()
    async with behind_one_address(driver):
        await driver.call("transfer", transfer=payment("stuck"))
    async with behind_one_address(driver):
        [result] = await driver.call("transferInOrder", transfers=large_transfers(1))
        assert "code" not in result, result
