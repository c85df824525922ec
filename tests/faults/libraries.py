"""The four libraries pay with short timeouts while nodes fail. Is each receipt true to the last bit, did no error but
`outcome_unknown` hide a payment, and does each library get past any one node that is dead or frozen?

It needs the drivers that clients/tests/install.sh builds.
With --control, `outcome_unknown` is taken for `unavailable`, as by a library that forgot a try. That must be noticed for each.
"""
import asyncio
from collections import Counter
from contextlib import AsyncExitStack

from upsets import *

sys.path.insert(0, str(ROOT / "clients/tests"))
from driver import DRIVERS, CallFailed, Driver

# --control gains proof that the check can fail; there is nothing to measure. It is off because it
# plants the error. Use it after changing the check. No journal entry covers it.
IS_CONTROL = sys.argv[1:] == ["--control"]
LARGE = 2**62 + 1  # which no float can hold
ERRORS = {"unavailable", "overloaded", "clock_uncertain", "outcome_unknown"}


class Customer:
    """One library's accounts, and how each of its payments ended: in a receipt, or in the code of an error."""

    def __init__(self, driver, number):
        self.driver, self.endings, self.numbers = driver, {}, itertools.count()
        self.bank, self.pauper, self.shop = (2**63 + 1 + number + 100 * place for place in range(3))

    async def begin(self, lab):
        addresses = [node["grpc"] for node in lab.info["nodes"]]
        await self.driver.call("connect", addresses=addresses, tls=False, ca=None, token=None, silenceTimeoutMs=1000)
        for account in self.bank, self.pauper, self.shop:
            await self.driver.call("openAccount", account=account, currency="USD", allowNegative=account == self.bank)
        await self.pay(self.bank, 60_000, LARGE)

    async def pay(self, payer, timeout_ms, amount=1):
        id = f"p{next(self.numbers)}"
        try:
            ending = await self.driver.call("transfer", transfer=transfer(id, payer, self.shop, amount), timeoutMs=timeout_ms)
        except CallFailed as failure:
            ending = failure.args[0]["code"]
        self.endings[payer, id] = "unavailable" if IS_CONTROL and ending == "outcome_unknown" else ending
        return ending

    async def keep_paying(self, over):
        while not over.is_set():
            await self.pay(random.choice(9 * [self.bank] + [self.pauper]), random.choice([20, 200, 1500, 1500, 7000]))
            await asyncio.sleep(0.05)

    async def problems(self, lab):
        insist(lab, f"/v1/accounts/{self.shop}/freeze", {"id": "last"})
        entries = statement(lab, self.shop)
        paid = {(int(it["payer"]), it["id"]): int(it["timestamp"]) for it in entries}
        found = [] if len(paid) == len(entries) and paid.keys() <= self.endings.keys() else ["a payment was made twice, or never sent"]
        for (payer, id), ending in self.endings.items():
            if isinstance(ending, str):
                is_true = ending in ERRORS and (ending == "outcome_unknown" or (payer, id) not in paid)
            elif payer == self.pauper:
                is_true = ending.get("decline") == {"reason": "insufficient_funds", "account": payer} and (payer, id) not in paid
            else:
                is_true = ending["payer"] == payer and "decline" not in ending and paid.get((payer, id)) == ending["timestamp"]
            if not is_true:
                found.append(f"{id} ended in {ending}, and the statement has it at {paid.get((payer, id))}")
        balance = (await self.driver.call("account", account=self.shop))["balance"]
        if balance != LARGE + len(entries) - 1:
            found.append(f"the balance is {balance} after {len(entries)} payments")
        return found


async def stage(lab, customers):
    """Returns how many faults it made."""
    run = lambda *words: asyncio.to_thread(order, lab, *words)
    each_pays = lambda timeout_ms: asyncio.gather(*(it.pay(it.bank, timeout_ms) for it in customers))
    # These payments time out, and commit all the same.
    for flags in ["--delay", "1s"], []:
        for node in range(1, 6):
            await run("lab disk", node, *flags)
        await each_pays(500)
    if IS_CONTROL:
        return 1
    for node, (begin, end) in itertools.product(range(1, 6), [("lab kill", "lab start"), ("lab pause", "lab resume")]):
        await asyncio.to_thread(await_ready, lab)
        await run(begin, node)
        endings = await each_pays(60_000)
        if any(isinstance(it, str) for it in endings):
            broken(f"after {begin} {node}, the libraries got {endings}")
        await run(end, node)
    await asyncio.to_thread(await_ready, lab)
    return 11 + await asyncio.to_thread(upset, lab, [it.shop for it in customers] + [it.bank for it in customers])


async def main(lab):
    async with AsyncExitStack() as stack:
        customers = [Customer(await stack.enter_async_context(Driver(name)), number) for number, name in enumerate(DRIVERS)]
        await asyncio.gather(*(it.begin(lab) for it in customers))
        insist(lab, "/v1/admin/split", {"account": customers[0].shop})
        over = asyncio.Event()
        workers = [asyncio.create_task(it.keep_paying(over)) for it in customers for _ in range(8)]
        try:
            faults = await stage(lab, customers)
        finally:
            over.set()
            await asyncio.gather(*workers)
        await asyncio.sleep(6)  # for any copy that is still on its way
        problems = {it.driver.name: await it.problems(lab) for it in customers}
        for it in customers:
            await it.driver.call("close")
    endings = Counter(ending if isinstance(ending, str) else "receipt" for it in customers for ending in it.endings.values())
    return faults, dict(endings), problems


with Lab("--memory-mib", "512") as lab:
    faults, endings, problems = asyncio.run(main(lab))
    counts = {name: len(found) for name, found in problems.items()}
    if IS_CONTROL:
        holds(f"false refusals were noticed: {counts}") if all(counts.values()) else broken(f"false refusals went unnoticed: {counts}")
    if any(counts.values()):
        broken({name: found[:3] for name, found in problems.items() if found})
    holds(f"through {faults} faults: {endings}")
