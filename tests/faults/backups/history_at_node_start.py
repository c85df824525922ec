"""A backup is restored into a blank cluster. Payments that name the blank cluster's history then keep coming over HTTP,
while the node is killed and started up to 80 times. Is each of them refused?

With --control the node stays up.
"""

import http.client
import json
import tempfile
import threading
import time
from collections import Counter

from lab import Lab, broken, holds, transfer, undecided, until
from steps import CONTROL, Json

ONE_NODE = "--nodes", "1", "--zones", "1"


def call(path: str, body: Json | None = None, headers: dict[str, str] | None = None) -> tuple[int, str]:
    """The status, which is 0 if no answer came, and the history that the reply names."""
    link = http.client.HTTPConnection(address, timeout=10)
    try:
        link.request("POST" if body else "GET", path, json.dumps(body) if body else None, headers or {})
        reply = link.getresponse()
        return reply.status, reply.getheader("tallydb-history", "")
    except (OSError, http.client.HTTPException):
        return 0, ""
    finally:
        link.close()


def keep_paying(name: str) -> None:
    for number in range(100_000):
        status, history = call("/v1/transfers", transfer(f"{name}-{number}", 1, 2, 1), {"tallydb-history": blank})
        answers[status, history] += 1
        if is_over.wait(0.002):
            return


with tempfile.TemporaryDirectory() as backup:
    with Lab(*ONE_NODE) as old:
        old.open([1, 2], allow_negative=True)
        if (done := old.cli("backup", "--to", backup)).returncode:
            undecided(f"no backup: {done.stderr[-300:]}")
    with Lab(*ONE_NODE) as new:
        address = new.node(1)["http"]
        if not until(lambda: call("/v1/accounts/2")[1].partition("@")[2], 10):
            undecided("the node does not know its history")
        blank = call("/v1/accounts/2")[1]
        if (done := new.cli("restore", "--from", backup)).returncode:
            undecided(f"no restore: {done.stderr[-300:]}")
        time.sleep(3)
        answers, is_over = Counter[tuple[int, str]](), threading.Event()
        payers = [threading.Thread(target=keep_paying, args=[name], daemon=True) for name in "abcd"]
        for payer in payers:
            payer.start()
        for _ in range(80):
            if not CONTROL and not any(status == 200 for status, _ in list(answers)):
                new.cli("lab kill", 1)
                new.cli("lab start", 1)
            time.sleep(0.5)
        is_over.set()
        for payer in payers:
            payer.join()
        paid = int(new.ok("/v1/accounts/2")["balance"])
print(f"the payments named {blank}, and got {dict(answers)}")
if paid:
    broken(f"{paid} payments that named another history committed")
holds("each was refused")
