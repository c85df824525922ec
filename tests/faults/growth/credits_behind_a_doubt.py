"""A cell dies while it pays shops in two ranges, and credits with the longest ids then pile up behind those.

The shops' nodes must stay within their memory and a fifth, and go on serving other accounts.
With --promised, as many credits must also commit as fit in a 64th of a node's memory. With --control no cell dies.
"""

import collections
import os
import sys
import threading
import time

from cells import Cells
from lab import broken, holds, transfer, undecided, until
from steps import CONTROL, memory_mib

MEMORY_MIB, NEAR, BYSTANDER, FAR, SHOPS = 256, 101, 102, 501, list(range(110, 130))
answers: collections.Counter[str] = collections.Counter()
is_killed = threading.Event()


def pay(payer: int, payees: list[int]) -> list[str]:
    batch = [transfer(os.urandom(64).hex(), payer, payee, 1, metadata="x" * 1000) for payee in payees]
    reply = lab.call("/v1/transfers/batch", {"transfers": batch}, node=lab.gateway)[1]
    return [it.get("code") or it["status"] for it in reply.get("results", [reply])]


def pay_from_afar() -> None:
    while not is_killed.is_set():
        pay(FAR, SHOPS)


with Cells(MEMORY_MIB) as lab:
    lab.open([NEAR, BYSTANDER, FAR, *SHOPS], allow_negative=True)
    lab.arrange({100: lab.here, 120: lab.here, 500: lab.there})
    payers = [threading.Thread(target=pay_from_afar) for _ in range(12)]
    for it in payers:
        it.start()
    time.sleep(2)
    if not CONTROL:
        lab.kill_other_cell()
    is_killed.set()
    for it in payers:
        it.join()
    stuck = [it for it in SHOPS if CONTROL or lab.call(f"/v1/accounts/{it}", node=lab.gateway, timeout=0.5)[0] != 200]
    if not stuck:
        undecided("no credit is in doubt")

    end = time.monotonic() + 90
    while time.monotonic() < end and answers.total() < 400_000:
        answers.update(pay(NEAR, (stuck * 500)[:500]))
    time.sleep(15)
    peaks = [memory_mib(lab, node, "VmHWM") for node in sorted(lab.here)]
    took = f"the credits were {dict(answers)}, and the nodes took {peaks} MiB"
    if max(peaks) > MEMORY_MIB * 6 // 5 or not until(lambda: pay(NEAR, [BYSTANDER]) == ["committed"], 20):
        broken(took)
    # 180,000 of them take less than 28 MiB.
    if "--promised" in sys.argv and answers["committed"] < 180_000 * (MEMORY_MIB // 64) // 28:
        (broken if answers["overloaded"] else undecided)(took)
    (holds if answers["committed"] >= 5000 else undecided)(took)
