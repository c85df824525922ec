"""An ordered batch's first try is slow on its way, and the library sends it again. One item pays a name that no account
has yet. If the library says `invalid` of that item, does it then never happen?

With --reversal, the item reverses a transfer that is yet to come. With --control, nothing is delayed.
"""

import asyncio
import sys

from driver import Driver
from lab import Lab, broken, holds, transfer
from steps import CONTROL
from with_libraries import attempt, code_of, connect, each_library, leg

IS_REVERSAL = "--reversal" in sys.argv
DELAY = 6


class SlowLink:
    """A TCP proxy that loses and reorders nothing. `slow_down` delays what the client sends on open connections."""

    def __init__(self, target: str) -> None:
        self.target = target.split(":")
        self.delays: dict[asyncio.StreamReader, int] = {}

    async def start(self) -> str:
        self.server = await asyncio.start_server(self.serve, "127.0.0.1", 0)
        return f"127.0.0.1:{self.server.sockets[0].getsockname()[1]}"

    def slow_down(self) -> None:
        self.delays = dict.fromkeys(self.delays, DELAY)

    async def serve(self, from_client: asyncio.StreamReader, to_client: asyncio.StreamWriter) -> None:
        from_node, to_node = await asyncio.open_connection(*self.target)
        self.delays[from_client] = 0
        try:
            await asyncio.gather(
                self.carry(from_client, to_node), self.carry(from_node, to_client), return_exceptions=True
            )
        except asyncio.CancelledError:
            pass

    async def carry(self, source: asyncio.StreamReader, sink: asyncio.StreamWriter) -> None:
        while data := await source.read(65536):
            if delay := self.delays.get(source):
                asyncio.get_running_loop().call_later(delay, sink.write, data)
            else:
                sink.write(data)


async def case(driver: Driver) -> object:
    links = [SlowLink(lab.node(id)["grpc"]) for id in (1, 2)]
    addresses = [await link.start() for link in links]
    await connect(driver, addresses)
    await driver.call("account", account=1)
    if not CONTROL:
        links[addresses.index(await driver.call("address"))].slow_down()
    late = f"late-{driver.name}"
    item = {"id": driver.name, "legs": [leg(1, -700), leg(2 if IS_REVERSAL else late, 700)]}
    if IS_REVERSAL:
        item["reverses"] = {"payer": 2, "id": late}
    results = await attempt(driver, "transferInOrder", transfers=[item], timeoutMs=5000)
    said = results if isinstance(results, str) else code_of(results[0])
    # Only now does the account, or the original, come to be.
    await asyncio.to_thread(
        lab.ok, *(("/v1/transfers", transfer(late, 2, 1, 700)) if IS_REVERSAL else ("/v1/accounts", {"name": late}))
    )
    await asyncio.sleep(DELAY)
    status, found = lab.call(f"/v1/accounts/1/transfers/{driver.name}")
    return said, found["status"] if status == 200 else found["code"]


with Lab("--nodes", "3", "--zones", "3") as lab:
    lab.open([1, 2], allow_negative=True)
    endings = each_library(case, together=True)
wrong = [
    name for name, (said, later) in endings.items() if said not in (None, "outcome_unknown") and later == "committed"
]
if wrong:
    broken(f"a transfer that was reported as {endings[wrong[0]][0]} then moved the money, in {', '.join(wrong)}")
holds("nothing that was reported as not done was done later")
