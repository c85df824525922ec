"""docs/operators/regions.md: if the large region is lost, a recovery keeps every commit.

Nodes 1 to 3 are one region of three, and hold every lease. Applications pay, and run transactions that read one key
and write another. Those three nodes are lost under that load. The recovered cluster must open, with all
that was acknowledged.
"""

import contextlib
import itertools
import signal
import threading
import time
from collections.abc import Callable

from lab import Lab, broken, holds, transfer, undecided, until
from steps import unary
from wire import Connection, field

with Lab("--memory-mib", "128", "--region", "1,2,3", "--region", "4", "--region", "5") as lab:

    def call(method: str, request: bytes, node: int) -> bytes:
        with contextlib.closing(Connection(lab, node)) as link:
            stream = link.open(method)
            link.send(stream, request, end=True)
            until(lambda: link.pump(0.01) or stream in link.ended or link.closed, 10)
            return bytes(link.data[stream])

    def pay(id: str, node: int) -> bool:
        return bool(lab.call("/v1/transfers", transfer(id, 1, 500, 1), node=node)[0] == 200)

    def order(id: str, node: int) -> bool:
        read = field(2, int(lab.call("/v1/clock", node=node)[1]["earliest"])) + field(3, b"price")
        write = field(5, field(1, id.encode()) + field(2, b"paid"))
        return b"committed" in call("Keys/Commit", field(1, id.encode()) + read + write, node)

    def work(send: Callable[[str, int], bool], node: int, acknowledged: list[str]) -> None:
        for number in itertools.takewhile(lambda _: not is_over.is_set(), itertools.count()):
            try:
                if send(id := f"{send.__name__}-{node}-{number}", node):
                    acknowledged.append(id)
            except (OSError, KeyError):
                time.sleep(0.1)

    def set_up(path: str, body: dict[str, object]) -> None:
        if not until(lambda: lab.call(path, body)[0] == 200, 30):
            undecided(f"{path} failed")

    lab.open([1, 2, 500], allow_negative=True)
    for account in 500, 1000:
        set_up("/v1/admin/split", {"account": account})
    for it in lab.ok("/v1/ranges")["ranges"]:
        set_up("/v1/admin/lease", {"range": it["id"], "to": 1})

    paid: list[str] = []
    ordered: list[str] = []
    is_over = threading.Event()
    jobs = [(send, node, ids) for send, ids in ((pay, paid), (order, ordered)) for node in (1, 2, 4, 5)]
    workers = [threading.Thread(target=work, args=job, daemon=True) for job in jobs]
    for worker in workers:
        worker.start()
    if not until(lambda: min(len(paid), len(ordered)) > 100, 60):
        undecided("there was too little load")
    lab.signal(signal.SIGKILL, 1, 2, 3)
    is_over.set()
    for worker in workers:
        worker.join()

    recovered = lab.cli("lab recover", "--lost", "1,2,3")
    print(recovered.stdout, recovered.stderr)
    if recovered.returncode == 3:
        broken("the cluster stays shut, so its last commits are lost")
    if recovered.returncode:
        undecided("the recovery failed")
    missing = [id for id in paid if lab.call(f"/v1/accounts/1/transfers/{id}", node=4)[0] != 200]
    with contextlib.closing(Connection(lab, 4)) as link:
        missing += [id for id in ordered if b"paid" not in (unary(link, "Keys/Get", field(1, id.encode())) or b"")]
    if missing:
        broken(f"these were acknowledged, and are missing: {missing}")
    holds(f"the cluster opens with all {len(paid)} payments and {len(ordered)} transactions")
