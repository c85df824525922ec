"""A later export (`--after`) must import, though the new cluster stalled for four seconds during the earlier import.

Each customer has a hold on all its money. It runs out in the old cluster, and the customer places another.
--control leaves out the stall.
"""

import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from lab import BINARY, Lab, broken, holds, transfer, undecided
from steps import CONTROL

FLAGS, CUSTOMERS, TRIES = ("--nodes", 1, "--zones", 1, "--memory-mib", 512), range(10, 8010), 5


def export(lab: Lab, *flags: object) -> str:
    with open(path := f"{lab.dir}/ledger.jsonl", "w") as file:
        file.write(lab.cli("feed", "--for-import", *flags).stdout)
    return path


def attempt(old: Lab, new: Lab, pool: ThreadPoolExecutor) -> None:
    """Returns only if the stall met no write."""
    old.open([1], allow_negative=True)
    old.open(CUSTOMERS, credit_limit=100)
    end = time.time() + 45

    def place(payer: int) -> int:
        hold = transfer("first", payer, 1, 100, expires_in_ms=int((end - time.time()) * 1000))
        return int(old.ok("/v1/holds", hold)["timestamp"])

    def lateness(payer: int) -> tuple[float, int]:
        return int(new.ok(f"/v1/accounts/{payer}/holds/first")["expires_at"]) / 1e9 - end, payer

    cut = max(pool.map(place, CUSTOMERS))
    with subprocess.Popen([BINARY, "import", "--dir", new.dir, export(old)]) as importing:
        while importing.poll() is None and new.call("/v1/accounts/10/holds/first")[0] != 200:
            pass
        if not CONTROL:
            new.signal(signal.SIGSTOP, 1)
            time.sleep(4)
            new.signal(signal.SIGCONT, 1)
    if importing.returncode:
        undecided("the first import failed")
    late, payer = max(pool.map(lateness, CUSTOMERS))
    if not CONTROL and late < 3:
        return
    time.sleep(max(0, end + 1 - time.time()))
    old.ok("/v1/holds", transfer("second", payer, 1, 100, expires_in_ms=3_600_000))
    old.ok(f"/v1/accounts/{payer}/holds/second/capture", {})
    run = new.cli("import", export(old, "--after", cut))
    if run.returncode or new.ok("/v1/accounts/1")["balance"] != "100":
        broken(f"the capture is missing, after an expiry that was {late:.1f} s late: {run.stderr[-200:]}")
    holds(f"the later export was imported, after an expiry that was {late:.1f} s late")


for _ in range(TRIES):
    with Lab(*FLAGS) as old, Lab(*FLAGS) as new, ThreadPoolExecutor(16) as pool:
        attempt(old, new, pool)
undecided("the stall met no write")
