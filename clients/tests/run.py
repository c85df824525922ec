"""Runs scenarios.yaml through the drivers that are named, or all of them, on a secure lab of three nodes.

The drivers take each step together, so one fault serves them all.
"""

import asyncio
import itertools
import math
import re
import sys
import time
import uuid
from contextlib import AsyncExitStack
from pathlib import Path

import cut_off
import held_link
import histories
import strangers
import long_audit
import older_nodes
import ordered_tries
import yaml
from driver import DRIVERS, CallFailed, Driver, Lab, field_name, nanoseconds

# Ids are above 2^63, to need all 64 bits. They are new even on a lab that has been used before.
account_ids = itertools.count(2**63 + time.time_ns())


def expect(got, want, where=""):
    """A mapping in `want` need not have every field, and its null stands for an absent field."""
    if isinstance(want, dict) and isinstance(got, dict):
        for key, value in want.items():
            value = nanoseconds(value) if key == "effectiveAt" else value
            expect(got.get(field_name(key)), value, f"{where}.{key}")
    elif isinstance(want, list) and isinstance(got, list):
        assert len(got) == len(want), f"{where}: got {len(got)} items, want {len(want)}: {got[:9]}"
        for index, (item, value) in enumerate(zip(got, want, strict=True)):
            expect(item, value, f"{where}[{index}]")
    else:
        assert got == want and type(got) is type(want), f"{where}: got {got!r}, want {want!r}"


def copies(count: int, item: dict[str, object]) -> list[dict[str, object]]:
    """If the item has an id, each copy has its own."""
    return [item | ({"id": f"{item['id']}-{place}"} if "id" in item else {}) for place in range(count)]


class Play:
    """One driver's way through one scenario."""

    def __init__(self, lab, driver):
        self.lab, self.driver = lab, driver
        self.variables = {"huge": "x" * (2 << 20), "reference": f"order-{uuid.uuid4()}"}
        self.variables |= {"long": "x" * 512, "longest": "x" * (16 << 10)}
        self.variables["tag"] = {letter: letter * 64 for letter in "abcd"}
        prefix = f"{uuid.uuid4()}/"
        self.variables |= {"prefix": prefix, "name": {it: prefix + it for it in ("ann", "ben", "nobody")}}

    async def begin(self, accounts):
        self.variables |= {name: next(account_ids) for name in accounts}
        await self.driver.call("connect", **self.lab.config())
        for name, terms in accounts.items():
            terms = {"currency": "USD", "allowNegative": False} | terms
            await self.driver.call("openAccount", account=self.variables[name], **terms)

    def resolve(self, value, key=None):
        """Puts in the variables, and writes out legs that are given as {account: amount}."""
        if isinstance(value, list):
            return [self.resolve(item) for item in value]
        if isinstance(value, dict):
            fields = {self.resolve(name): self.resolve(item, name) for name, item in value.items()}
            if "copies" in fields:
                return copies(fields["copies"], fields["of"])
            if key in ("legs", "captured"):
                return [{"account": id, "amount": amount, "currency": "USD"} for id, amount in fields.items()]
            return fields
        if isinstance(value, str) and (variable := re.fullmatch(r"\$([\w.]+)(-\d+)?", value)):
            value = self.variables
            for name in variable[1].split("."):
                value = value[field_name(name)]
            return value + int(variable[2]) if variable[2] else value
        return value

    async def take(self, step):
        step = self.resolve(step)
        checks = {key: step.pop(key) for key in ("gives", "fails", "save") if key in step}
        [(call, arguments)] = step.items()
        if call == "connect":
            return await self.reconnect(**arguments)
        try:
            result = await self.driver.call(call, **arguments)
        except CallFailed as failure:
            if "fails" not in checks:
                raise
            return expect(failure.args[0], checks["fails"])
        assert "fails" not in checks, f"it gave {result}"
        if "gives" in checks:
            expect(result, checks["gives"])
        if "save" in checks:
            self.variables[field_name(checks["save"])] = result

    async def reconnect(self, via=None, nodes=None, **config):
        """A client picks its node at random, so this tries until it has picked `via`."""
        if nodes:
            config["addresses"] = [self.lab.addresses[node - 1] for node in nodes]
        for _ in range(100):
            await self.driver.call("close")
            await self.driver.call("connect", **self.lab.config(**config))
            if via is None:
                return
            await self.driver.call("balances", accounts=[0])
            if await self.driver.call("address") == self.lab.addresses[via - 1]:
                return
        raise AssertionError(f"the client never picks node {via}")


class Load:
    """Workers that each pay one cent from $bank to $shop, and then read, again and again."""

    def __init__(self, play):
        self.call = play.driver.call
        self.bank, self.shop = play.variables["bank"], play.variables["shop"]
        self.legs = [{"account": self.bank, "amount": -1}, {"account": self.shop, "amount": 1}]
        self.timestamps = {}
        self.goal = math.inf

    async def follow(self):
        """The feed is followed all the while, and lists exactly the receipts, in order."""
        span = {"firstAccount": self.bank, "lastAccount": self.bank}
        feed = await self.call("changes", **span, untilId="last", timeoutMs=600_000)
        _opening, *changes, _last = feed["changes"]
        expect([change["timestamp"] for change in changes], sorted(self.timestamps.values()))
        assert {change["id"]: change["timestamp"] for change in changes} == self.timestamps

    async def work(self):
        while len(self.timestamps) < self.goal:
            id = await self.call("newId")
            made_at = (uuid.UUID(id).int >> 80) / 1000
            assert uuid.UUID(id).version == 7 and abs(made_at - time.time()) < 60, f"{id} is not of this time"
            receipt = await self.call("transfer", transfer={"id": id, "legs": self.legs})
            expect(receipt, {"payer": self.bank, "decline": None})
            assert id not in self.timestamps, f"{id} was made twice"
            self.timestamps[id] = receipt["timestamp"]
            acknowledged = len(self.timestamps)
            account = await self.call("account", account=self.shop)
            assert account["balance"] >= acknowledged, f"a read missed some of {acknowledged} commits"

    async def run(self, workers):
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self.follow())
            await asyncio.gather(*(self.work() for _ in range(workers)))
            # The statement has many pages, and lists exactly the receipts.
            entries = await self.call("statement", account=self.shop)
            expect([entry["balance"] for entry in entries], list(range(len(self.timestamps), 0, -1)))
            assert {entry["id"]: entry["timestamp"] for entry in entries} == self.timestamps
            await self.call("transfer", transfer={"id": "last", "legs": self.legs})


async def under_load(lab, plays, fault, workers, before, after):
    loads = [Load(play) for play in plays]
    async with asyncio.TaskGroup() as tasks:
        for play, load in zip(plays, loads, strict=True):
            tasks.create_task(named(play, load.run(workers)))
        while any(len(load.timestamps) < before for load in loads):
            await asyncio.sleep(0.01)
        await lab.run(fault)
        for load in loads:
            load.goal = len(load.timestamps) + after


async def named(play, work):
    try:
        await work
    except Exception as failure:
        failure.add_note(f"with {play.driver.name}")
        raise


async def run(lab, drivers, scenario):
    plays = [Play(lab, driver) for driver in drivers]
    await asyncio.gather(*(named(play, play.begin(scenario.get("accounts", {}))) for play in plays))
    for step in scenario["steps"]:
        try:
            if "lab" in step:
                await lab.run(step["lab"])
            elif "underLoad" in step:
                await under_load(lab, plays, **step["underLoad"])
            else:
                await asyncio.gather(*(named(play, play.take(step)) for play in plays))
        except Exception as failure:
            failure.add_note(f"in {scenario['name']!r}, at {step}")
            raise
    for driver in drivers:
        await driver.call("close")


async def main(names):
    lab, scenarios = Lab(), yaml.safe_load(Path(__file__).with_name("scenarios.yaml").read_text())
    async with AsyncExitStack() as stack:
        drivers = [await stack.enter_async_context(Driver(name)) for name in names]
        for scenario in scenarios:
            began = time.monotonic()
            await run(lab, drivers, scenario)
            print(f"clients: {scenario['name']}: ok in {time.monotonic() - began:.1f} s", flush=True)
        await asyncio.gather(*map(long_audit.check, drivers))
        print("clients: an audit leaves a faulty node, and stays with a slow one: ok", flush=True)
        await asyncio.gather(*map(cut_off.check, drivers))
        print("clients: a node that is cut off is left, whatever it still answers: ok", flush=True)
        await asyncio.gather(*map(held_link.check, drivers))
        print("clients: a late link gets nothing twice, and one address is dialled anew: ok", flush=True)
        await asyncio.gather(*map(ordered_tries.check, drivers))
        print("clients: an ordered batch's results are true of all its tries: ok", flush=True)
        await asyncio.gather(*map(strangers.check, drivers))
        print("clients: a client keeps to the cluster of its first answer: ok", flush=True)
        await asyncio.gather(*map(older_nodes.check, drivers))
        print("clients: what an older node would ignore is refused: ok", flush=True)
        await histories.check(drivers)
        print("clients: a client keeps to one history across a restore: ok", flush=True)
    print(f"clients: {(len(scenarios) + 7) * len(drivers)} passed, 0 failed")


asyncio.run(main(sys.argv[1:] or DRIVERS))
