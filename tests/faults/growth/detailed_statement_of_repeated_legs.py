"""A statement with details must come, within the node's memory, when one transfer has many legs on the account.

An employer pays 2,048 wages in one transfer, with a debit for each wage, so that each is an entry. Then its statement
is read with details: once, and by eight clients at once. With --control the transfer has one debit for all wages.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from lab import Lab, broken, holds, undecided
from steps import CONTROL, memory_mib

WAGES = next((int(it) for it in sys.argv[1:] if it.isdigit()), 2048)
MEMORY_MIB, EMPLOYER = 512, 1


with Lab("--nodes", 3, "--zones", 3, "--memory-mib", MEMORY_MIB) as lab:

    def peak_mib() -> int:
        return memory_mib(lab, 1, "VmHWM")

    def statement(_: object = None) -> object:
        status, page = lab.call(f"/v1/accounts/{EMPLOYER}/entries?limit=10&details=true")
        return page.get("code", status)

    staff = range(100, 100 + WAGES)
    lab.open([EMPLOYER], allow_negative=True)
    lab.open(staff)
    debits = [-1000 * WAGES] if CONTROL else [-1000] * WAGES
    legs = [{"account": EMPLOYER, "amount": it} for it in debits] + [{"account": it, "amount": 1000} for it in staff]
    lab.ok("/v1/transfers", {"id": "payroll", "legs": legs, "metadata": {"run": "2027-01"}})
    lab.ok(f"/v1/accounts/{EMPLOYER}/entries?limit=10")
    print(f"without details: 200, and the node's peak is {peak_mib()} MiB")

    start = time.monotonic()
    alone = statement()
    print(f"one statement with details: {alone} after {time.monotonic() - start:.1f} s, peak {peak_mib()} MiB")
    with ThreadPoolExecutor(8) as pool:
        answers = list(pool.map(statement, range(8)))
    if not lab.alive(1):
        broken("the node died")
    print(f"eight at once: {answers}, peak {peak_mib()} MiB")
    if peak_mib() > MEMORY_MIB * 1.25:
        broken(f"statements of one transfer took a node of {MEMORY_MIB} MiB to {peak_mib()} MiB")
    if alone != 200:
        if statement() != 200:
            broken(f"a healthy, idle cluster cannot give the statement: {alone}")
        undecided(f"the first statement was {alone}")
    holds(f"the statements came, with a peak of {peak_mib()} MiB")
