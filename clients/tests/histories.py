"""A library keeps to one history of the books, when a restored cluster takes the old one's address."""

import asyncio
import os
import subprocess
import tempfile
from collections.abc import AsyncIterator, Awaitable, Sequence
from contextlib import asynccontextmanager
from pathlib import Path
from typing import Any

from driver import CallFailed, Driver

# The lab that the other scenarios use must not be found by mistake.
ENVIRONMENT = {name: value for name, value in os.environ.items() if not name.startswith("TALLYDB_")}


@asynccontextmanager
async def node(address: str) -> AsyncIterator[str]:
    """Runs a new cluster of one node, and gives its gRPC address."""
    command = [os.environ["TALLYDB"], "dev", "--http", "127.0.0.1:0", "--grpc", address]
    process = await asyncio.create_subprocess_exec(
        *command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, env=ENVIRONMENT
    )
    try:
        assert process.stdout
        words = (await process.stdout.readline()).decode().split()
        yield dict(word.split("=") for word in words[1:])["grpc"]
    finally:
        process.terminate()
        await process.wait()


async def run(*words: str | Path) -> None:
    command = [os.environ["TALLYDB"], *words]
    await asyncio.to_thread(subprocess.run, command, check=True, capture_output=True, env=ENVIRONMENT)


async def connect(driver: Driver, address: str, history: str | None = None) -> None:
    plain = {"tls": False, "ca": None, "token": None, "silenceTimeoutMs": 3000}
    await driver.call("connect", addresses=[address], history=history, **plain)


async def pay(driver: Driver, id: str) -> Any:
    legs = [
        {"account": account, "amount": amount, "currency": "USD"} for account, amount in [(1, -1), (2, 1)]
    ]
    return await driver.call("transfer", transfer={"id": id, "legs": legs})


async def is_refused(call: Awaitable[Any]) -> bool:
    try:
        await call
    except CallFailed as failure:
        return bool(failure.args[0]["code"] == "history_changed")
    return False


async def check(drivers: Sequence[Driver]) -> None:
    with tempfile.TemporaryDirectory() as backups:
        async with node("127.0.0.1:0") as address:
            for driver in drivers:
                await connect(driver, address)
                await driver.call("openAccount", account=1, currency="USD", allowNegative=True)
                await driver.call("openAccount", account=2, currency="USD", allowNegative=False)
            kept = (await pay(drivers[0], "kept"))["timestamp"]
            await run("backup", "--address", address, "--to", backups)
            lost = (await pay(drivers[0], "lost"))["timestamp"]
            cursor = (await drivers[0].call("changes", untilId="lost"))["cursor"]

        async with node(address):
            await run("restore", "--address", address, "--from", backups)
            for driver in drivers:
                await check_restored(driver, address, kept, lost, cursor)


async def check_restored(driver: Driver, address: str, kept: int, lost: int, cursor: str) -> None:
    old = await driver.call("history")
    assert await is_refused(pay(driver, "astray")), driver.name
    assert await is_refused(driver.call("audit")), driver.name
    await driver.call("close")

    # A program that starts again has seen only the new history, but its stored cursor is of the old.
    await connect(driver, address)
    await pay(driver, "new")
    new = await driver.call("history")
    assert old and new and old != new, driver.name
    assert await is_refused(driver.call("changes", cursor=cursor, untilId="new")), driver.name
    assert await is_refused(driver.call("changes", since=lost, untilId="new")), driver.name
    assert await is_refused(driver.call("account", account=2, at=lost)), driver.name
    feed = await driver.call("changes", since=kept, untilId="new")
    assert [change["id"] for change in feed["changes"]] == ["new"], driver.name
    await driver.call("close")

    await connect(driver, address, new)
    assert (await driver.call("account", account=2, at=lost))["balance"] == 1, driver.name
    await driver.call("close")
    await connect(driver, address, old)
    assert await is_refused(driver.call("account", account=2)), driver.name
    await driver.call("close")
