"""The ledger's first range has no majority. The directory and the range of account 500 keep theirs.

    first_range_lost.py feed    the feed of account 500's span must go on, as its read over HTTP does
    first_range_lost.py sql     a query of account 500 must be answered
    first_range_lost.py own     a query of account 2 must wait for 30 s, and so outlast an outage of 12 s

With --control the two accounts change places, so that the first range is the sound one.
"""

import subprocess
import sys
import time

from lab import Lab, broken, holds, transfer, undecided, until

LOST, SOUND = (500, 2) if "--control" in sys.argv else (2, 500)


def directory() -> list[int]:
    return list(next(it for it in lab.ok("/v1/ranges")["ranges"] if it["kind"] == "directory")["replicas"])


def place() -> bool:
    """Moves the sound range to the directory's nodes, and the other off them. Nodes N and N + 5 share a zone."""
    kept = directory()
    ranges = {account: lab.range_of(account) for account in (LOST, SOUND)}
    wrong = [
        (it["id"], n) for account, it in ranges.items() for n in it["replicas"] if (n in kept) == (account == LOST)
    ]
    for id, node in wrong:
        lab.call("/v1/admin/move", {"range": id, "from": node, "to": (node + 4) % 10 + 1})
    return not wrong


with Lab("--nodes", "10", "--memory-mib", "256") as lab:
    lab.open([1, 2, 500], allow_negative=True)
    for account in LOST, SOUND:
        lab.ok("/v1/transfers", transfer(f"to-{account}", 1, account, 5))
    lab.ok("/v1/admin/split", {"account": 100})
    if not until(place, 60):
        undecided("the ranges did not move")
    via, victims = directory()[0], lab.range_of(LOST)["replicas"][:3]
    for node in victims:
        lab.cli("lab kill", node)
    time.sleep(2)
    lab.ok(f"/v1/accounts/{SOUND}", node=via)

    if "feed" in sys.argv:
        path = f"/v1/changes?first_account={SOUND}&last_account={SOUND + 9}"
        if not until(lambda: lab.call(path, node=via)[0] == 200, 20):
            broken("the feed of a sound range waits for another range")
        holds("the feed of a sound range goes on")

    host, port = lab.node(via)["pg"].split(":")
    query = f"SELECT balance FROM accounts WHERE id = {LOST if 'own' in sys.argv else SOUND}"
    psql = ["psql", "-XAt", "-h", host, "-p", port, "tallydb", "-c", query]
    asked = subprocess.Popen(psql, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    if "own" in sys.argv:
        time.sleep(10)
        for node in victims:
            lab.cli("lab start", node)
    answer = asked.communicate()[0].strip()
(holds if answer == "5" else broken)(f"{query}: {answer}")
