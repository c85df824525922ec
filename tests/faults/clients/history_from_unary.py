"""A client's first answers are unary ones (an audit, a page of the feed), since the node has its 128 streams open.
The cluster is then replaced by a restore that lacks a payment. Do the client's calls fail with `history_changed`?

With --control the node has room for streams. With `dead`, no stream is refused: two of three addresses are dead, and
the question is only whether the client has a `history` to store with its first page's cursor.
"""

import asyncio
import os
import tempfile
from collections.abc import AsyncIterator
from contextlib import AsyncExitStack, asynccontextmanager
from subprocess import DEVNULL, PIPE

from driver import DRIVERS, INSTALLED, Driver
from histories import run
from lab import BINARY, undecided
from steps import CONTROL, PART, conclude
from with_libraries import attempt, connect, leg

os.environ["TALLYDB"] = BINARY

CROWD = """
import sys, tallydb
clients = [tallydb.Client([sys.argv[1]]) for _ in range(int(sys.argv[2]))]
for client in clients:
    client.open_account(1, allow_negative=True)
clients[0].open_account(2)
print("ready", flush=True)
sys.stdin.read()
"""
# With the payer's, these are all the streams that a node keeps open.
OTHERS = 1 if CONTROL or PART == "dead" else 127


@asynccontextmanager
async def node(address: str) -> AsyncIterator[str]:
    """A new cluster of one node, which is killed at the end. Gives its gRPC address."""
    words = "dev", "--http", "127.0.0.1:0", "--grpc", address
    with tempfile.TemporaryDirectory() as data:
        process = await asyncio.create_subprocess_exec(BINARY, *words, "--dir", data, stdout=PIPE, stderr=DEVNULL)
        try:
            assert process.stdout
            yield dict(word.split("=") for word in (await process.stdout.readline()).decode().split()[1:])["grpc"]
        finally:
            process.kill()
            await process.wait()


async def pay(driver: Driver, id: str) -> object:
    return await attempt(driver, "transfer", transfer={"id": id, "legs": [leg(1, -5), leg(2, 5)]})


@asynccontextmanager
async def crowd(address: str, size: int) -> AsyncIterator[None]:
    """Other clients, each of which keeps a stream open. They open accounts 1 and 2."""
    command = INSTALLED / "python/venv/bin/python", "-c", CROWD, address, str(size)
    process = await asyncio.create_subprocess_exec(*command, stdin=PIPE, stdout=PIPE)
    assert process.stdout
    if not await process.stdout.readline():
        undecided("the other clients were not served")
    try:
        yield
    finally:
        process.kill()
        await process.wait()


async def first_pages_without_history(driver: Driver, address: str) -> int:
    missing = 0
    for _ in range(30):
        await connect(driver, [address] if CONTROL else ["127.0.0.1:1", "127.0.0.1:2", address])
        await driver.call("changes", untilId="kept")
        missing += not await driver.call("history")
        await driver.call("close")
    return missing


async def main(backup: str) -> list[str]:
    faults = []
    async with AsyncExitStack() as stack:
        drivers = [await stack.enter_async_context(Driver(name)) for name in DRIVERS]
        async with node("127.0.0.1:0") as address:
            # These outlive the node, so that no stream comes free.
            await stack.enter_async_context(crowd(address, OTHERS))
            payer = await stack.enter_async_context(Driver("python"))
            await connect(payer, [address])
            stack.push_async_callback(payer.call, "close")
            await pay(payer, "kept")
            if PART == "dead":
                counts = {it.name: await first_pages_without_history(it, address) for it in drivers}
                return [
                    f"{name} had no history after {count} of 30 first pages" for name, count in counts.items() if count
                ]
            await run("backup", "--address", address, "--to", backup)
            await pay(payer, "lost")
            for driver in drivers:
                await connect(driver, [address])
                await driver.call("audit")
                await driver.call("changes", untilId="lost")
                print(driver.name, "has seen the payment, in history", repr(await driver.call("history")))
        # The restore is made at another address, so that no client meets the new cluster while it is blank.
        async with node("127.0.0.1:0") as new:
            await run("restore", "--address", new, "--from", backup)

            async def carry(source: asyncio.StreamReader, sink: asyncio.StreamWriter) -> None:
                while data := await source.read(65536):
                    sink.write(data)
                sink.close()

            async def forward(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
                from_node, to_node = await asyncio.open_connection(*new.split(":"))
                await asyncio.gather(carry(reader, to_node), carry(from_node, writer), return_exceptions=True)

            await asyncio.start_server(forward, *address.split(":"))
            for driver in drivers:
                audit = await attempt(driver, "audit")
                paid = await pay(driver, driver.name)
                said = [it if isinstance(it, str) else "succeeded" for it in (audit, paid)]
                if said != 2 * ["history_changed"]:
                    faults.append(f"{driver.name}: on the restored cluster, audit {said[0]} and transfer {said[1]}")
                await driver.call("close")
    return faults


with tempfile.TemporaryDirectory() as folder:
    conclude(asyncio.run(main(folder)), "each client kept to the history of its first answer")
