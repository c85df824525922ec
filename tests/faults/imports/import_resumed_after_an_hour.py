"""An import that is killed while it places holds must finish when it is run again, an hour later.

Each hold has 40 minutes left, and a partial capture further down. The hour passes by setting the one node's clock
forward. With --control the holds have only 20 minutes left.
"""

import json
import subprocess
import sys

from carrying import legs, load, opening
from lab import BINARY, Lab, broken, holds, undecided, until
from steps import Json

MINUTE_NS, COUNT = 60 * 10**9, 3000
SHOP, PAYERS = 1, range(2, COUNT + 2)


def line(kind: str, payer: int, id: str, amount: int, **more: object) -> Json:
    return {"kind": kind, "payer": str(payer), "id": id, "legs": legs((payer, -amount), (SHOP, amount)), **more}


with Lab("--nodes", 1, "--zones", 1, "--memory-mib", 256, "--uncertainty", "50ms") as lab:
    now = int(lab.ok("/v1/clock")["latest"])
    expires_at = str(now + (20 if "--control" in sys.argv else 40) * MINUTE_NS)
    lines = [opening(account, allow_negative=True) for account in (SHOP, *PAYERS)]
    lines += [line("hold", payer, "order", 100, expires_at=expires_at) for payer in PAYERS]
    lines += [line("transfer", payer, "parcel", 1, hold="order", final=False) for payer in PAYERS]
    with open(path := f"{lab.dir}/first.jsonl", "w") as file:
        file.writelines(json.dumps(it) + "\n" for it in lines)
    with subprocess.Popen([BINARY, "import", "--dir", lab.dir, path]) as importing:
        while importing.poll() is None and lab.call(f"/v1/accounts/{PAYERS[0]}/holds/order")[0] != 200:
            pass
        importing.kill()
    if lab.ok(f"/v1/accounts/{SHOP}")["balance"] != "0":
        undecided("the kill came too late")
    if (done := lab.cli("lab clock", "--skew", "1h")).returncode:
        undecided(done.stderr[-300:])
    if not until(lambda: int(lab.call(f"/v1/accounts/{SHOP}")[1].get("timestamp", 0)) > now + 60 * MINUTE_NS, 30):
        undecided("the node does not serve at the later time")
    code, captured = load(lab, lines), int(lab.ok(f"/v1/accounts/{SHOP}")["balance"])
    if code or captured != COUNT:
        broken(f"the import cannot be finished: {captured} of {COUNT} captures are in")
    holds("every capture is in")
