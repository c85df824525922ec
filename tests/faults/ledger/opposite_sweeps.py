"""Sweeps between two accounts, in both directions at once, must get outcomes in a healthy cluster.

Eight are sent together, four each way, ten times over. With --control, all go one way.
"""

from concurrent.futures import ThreadPoolExecutor

from lab import Lab, broken, holds, transfer
from steps import CONTROL

BANK, ALICE, BOB = 1, 1000, 2000


def commits(lab: Lab, number: int) -> bool:
    payer, payee = (ALICE, BOB) if CONTROL or number % 2 else (BOB, ALICE)
    reply = lab.call("/v1/transfers", transfer(f"sweep-{number}", payer, payee, 1, up_to=True))[1]
    return bool(reply.get("status") == "committed")


with Lab("--nodes", 3, "--zones", 3, "--memory-mib", 256, "--zone-rtt", "20ms") as lab, ThreadPoolExecutor(8) as pool:
    lab.open([BANK], allow_negative=True)
    lab.open([ALICE, BOB])
    for node, account in enumerate((ALICE, BOB), 1):
        lab.ok("/v1/transfers", transfer(f"fund-{account}", BANK, account, 1000))
        lab.place(account, node)
    committed = sum(sum(pool.map(commits, [lab] * 8, range(first, first + 8))) for first in range(0, 80, 8))
    (holds if committed == 80 else broken)(f"{committed} of 80 sweeps committed")
