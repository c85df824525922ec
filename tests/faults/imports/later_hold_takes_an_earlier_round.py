"""A file has two holds on one account, and only the first fits. The import must put that in, and stop at the second.

The first hold's payee is opened in the file. With --control it is open already.
"""

import json
import time
from pathlib import Path

from lab import Lab, broken, holds, transfer
from steps import CONTROL

TERMS = {"kind": "hold", "payer": 2, "expires_at": str(time.time_ns() + 7 * 86_400 * 10**9)}

with Lab("--nodes", 1, "--zones", 1, "--memory-mib", 256) as lab:
    lab.open([1], allow_negative=True)
    lab.open([2, 3] if CONTROL else [2])
    lab.ok("/v1/transfers", transfer("fund", 1, 2, 1000))
    lines = [
        {"kind": "account_opened", "account": 4 if CONTROL else 3},
        transfer("fits", 2, 3, 600) | TERMS,
        transfer("too-much", 2, 1, 700) | TERMS,
    ]
    (path := Path(lab.dir, "own.jsonl")).write_text("".join(f"{json.dumps(line)}\n" for line in lines))
    said = lab.cli("import", path).stderr.strip()
    states = {id: lab.call(f"/v1/accounts/2/holds/{id}")[1].get("status") for id in ["fits", "too-much"]}
    if "stopped at line 3" not in said or states["fits"] != "held":
        broken(f"{said}; the holds are {states}")
    holds("the first hold is in, and the second was declined")
