"""What the cases of the client libraries share. They need the drivers that clients/tests/install.sh builds."""

import asyncio
from collections.abc import Awaitable, Callable, Sequence
from typing import Any

from driver import DRIVERS, INSTALLED, CallFailed, Driver
from lab import undecided
from steps import Json


async def connect(driver: Driver, addresses: list[str], history: str | None = None) -> None:
    """With the libraries' default silence timeout."""
    await driver.call(
        "connect", addresses=addresses, tls=False, ca=None, token=None, silenceTimeoutMs=3000, history=history
    )


async def attempt(driver: Driver, call: str, **arguments: object) -> Any:
    """The call's result, or the code of its error."""
    try:
        return await driver.call(call, **arguments)
    except CallFailed as failure:
        return failure.args[0]["code"]


def code_of(item: Json) -> object:
    """The code of the error of one item of an ordered batch, or None if it has a receipt."""
    return (item.get("err") or item.get("error") or item).get("code")


def leg(account: int | str, amount: object) -> Json:
    return {"name" if isinstance(account, str) else "account": account, "amount": amount, "currency": "USD"}


def each_library(
    case: Callable[[Driver], Awaitable[Any]], names: Sequence[str] = tuple(DRIVERS), together: bool = False
) -> dict[str, Any]:
    """Runs `case(driver)` for each library, and gives the results by name."""

    async def run(name: str) -> Any:
        async with Driver(name) as driver:
            result = await case(driver)
            await driver.call("close")
        print(f"{name}: {result}", flush=True)
        return result

    async def run_all() -> list[Any]:
        return await asyncio.gather(*map(run, names)) if together else [await run(name) for name in names]

    if not all((INSTALLED / DRIVERS[name][0]).exists() for name in names):
        undecided("run clients/tests/install.sh first")
    return dict(zip(names, asyncio.run(run_all()), strict=True))
