"""A tenant must not learn another tenant's names.

Tenant B opens many named accounts, so that the range of names splits for its load. Tenant A then asks for routes, as
every Rust client does. With --control, it opens only a few, so nothing splits.
"""

import os
import re
import sys
import time

from lab import Lab, broken, holds, undecided, until
from wire import Connection, position, var

LOOKUP = b"\x02\x00" + position(b"\x01") + var(64)
BATCH = 1 if "--control" in sys.argv else 1000

with Lab("--secure", "--nodes", 1, "--zones", 1, "--memory-mib", 256) as lab:
    a, b = (
        lab.ok("/v1/admin/tokens", {"name": name, "role": "app", "accounts": span})["token"]
        for name, span in (("a", "1000-1999"), ("b", "100000-999999"))
    )
    for _ in range(60):
        accounts = [{"name": f"patient/{os.urandom(16).hex()}"} for _ in range(BATCH)]
        lab.ok("/v1/accounts/batch", {"accounts": accounts}, role=b)
        time.sleep(0.1)
    link = Connection(lab, role=a)
    if names := until(lambda: re.findall(rb"patient/[0-9a-f]{32}", link.ask(LOOKUP) or undecided("no routes")), 30):
        broken(f"tenant A was given {len(set(names))} of tenant B's names, such as {names[0].decode()}")
    holds("the routes have no name of another tenant's")
