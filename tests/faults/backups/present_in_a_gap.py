"""A read that names no moment must not be `history_changed`, which says that trying again does not help.

A planned switch, as the manual has it. A list of names and an audit with a digest reach the standby just before it
is promoted. Each may be answered, or be `unavailable`.
--control    They are sent after the promotion.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor
from subprocess import DEVNULL, Popen
from typing import Any

from lab import BINARY, Lab, broken, holds, transfer, undecided, until
from steps import must

FLAGS = "--nodes", "3", "--zones", "3", "--memory-mib", "256", "--", "--request-timeout", "30s"
READS = [
    ("/v1/accounts?prefix=shop/", None),
    ("/v1/audits", {"digest": True}),
    ("/v1/audits", {}),
    ("/v1/accounts/2", None),
]

with Lab(*FLAGS) as source, Lab(*FLAGS) as standby, ThreadPoolExecutor(len(READS)) as pool:
    place = f"{source.dir}/place"
    source.open([1], allow_negative=True)
    source.open([2], name="shop/2")
    source.ok("/v1/transfers", transfer("sale", 1, 2, 5))
    must(source, "backup", "--to", place)
    follower = Popen(
        [BINARY, "restore", "--dir", standby.dir, "--from", place, "--follow"], stdout=DEVNULL, stderr=DEVNULL
    )
    try:
        if not until(lambda: "standby" in standby.cli("status").stdout.split("\n\n")[-1].lower(), 60):
            undecided("the follower does not begin")
        must(source, "backup", "--to", place, "--final")
        time.sleep(2)

        def send() -> list[Any]:
            return [pool.submit(standby.call, path, body, timeout=60) for path, body in READS]

        sent = [] if "--control" in sys.argv else send()
        time.sleep(1)
        must(standby, "restore", "--promote")
        answers = [it.result() for it in sent or send()]
    finally:
        follower.kill()
        follower.wait()

    refused = [(read, reply) for read, (status, reply) in zip(READS, answers, strict=True) if status == 410]
    if refused:
        again = [standby.call(*read)[0] for read, _ in refused]
        broken(
            f"{[read for read, _ in refused]} named no moment, and got {refused[0][1]['code']} for the field "
            f"`{refused[0][1].get('field')}`. Sent again, they get {again}"
        )
    if any(status not in (200, 503) for status, _ in answers):
        undecided(answers)
    holds(f"the reads got {[status for status, _ in answers]}")
