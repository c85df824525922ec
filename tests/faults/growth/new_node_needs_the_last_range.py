"""One of two cells is down, and it has the ledger's last range. A node joins the other cell, and passes `/readyz`.
It must then take a payment between two accounts whose range has all its replicas.

With --control the cell that is down has a range in the middle of the accounts.
"""

import time

from cells import Cells
from lab import broken, holds, transfer, undecided, until
from steps import CONTROL, must

NEW = 11

with Cells(256) as lab:
    lab.open([101, 102], allow_negative=True)
    lab.ok("/v1/transfers", transfer("first", 101, 102, 1))
    lab.arrange({100: lab.here, 500: lab.there, **({900: lab.here} if CONTROL else {})})
    time.sleep(2)
    lab.kill_other_cell()
    time.sleep(2)
    if not until(lambda: lab.call("/v1/transfers", transfer("old", 101, 102, 1), node=lab.gateway)[0] == 200, 20):
        undecided("an old node takes no payment either")

    must(lab, "lab add", "--zone", 1)
    if not until(lambda: lab.call("/readyz", node=NEW)[0] == 200, 30):
        undecided(f"the new node is not ready: {lab.call('/readyz', node=NEW)[1]}")
    payment = "/v1/transfers", transfer("new", 101, 102, 1)
    if until(lambda: lab.call(*payment, node=NEW)[0] == 200, 30):
        holds("the new node took the payment")
    broken(f"the new node is ready, and has refused that payment for 30 s: {lab.call(*payment, node=NEW)[1]}")
