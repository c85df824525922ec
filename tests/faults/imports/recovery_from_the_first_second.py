"""Two nodes die in a cluster's first second. An import is half done when the other three that have its row are lost,
and a sixth keeps the accounts that had arrived. After the recovery, the retry of a transfer that the old cluster
declined must still move no money.

--control has the two nodes die three seconds later.
"""

import signal
import subprocess
import time
from pathlib import Path

from halfway import import_a_little
from lab import BINARY, Lab, broken, holds, transfer, undecided, until
from steps import CONTROL

DECLINED = "/v1/transfers", transfer("declined", 101, 102, 50)
BEHIND = 4, 5
# These share a zone, so a range is on only one of them.
TWINS = {1, 6}
# The range that starts here reaches to the end of the keys, and so has the import's row.
LAST = 100_000
# A busy machine can miss the first second. The plan says so, before any client has been answered.
TRIES = 4


def twin_with(lab: Lab, account: int) -> int:
    return min(TWINS & set(lab.range_of(account)["replicas"]))


def part_accounts_from_row(lab: Lab) -> tuple[int, int]:
    """Returns the twin that has only the accounts, and the one that has only the row."""

    def are_apart() -> bool:
        if (twin := twin_with(lab, 100)) != twin_with(lab, LAST):
            return True
        lab.call("/v1/admin/move", {"range": lab.range_of(100)["id"], "from": twin, "to": min(TWINS - {twin})})
        return False

    for account in 100, LAST:
        lab.ok("/v1/admin/split", {"account": account})
    if not until(are_apart, 60):
        undecided("the ranges would not stay apart")
    return twin_with(lab, 100), twin_with(lab, LAST)


def stage(new: Lab, export: str) -> bool:
    """Returns whether the two nodes died when they should."""
    if CONTROL:
        time.sleep(3)
    new.signal(signal.SIGKILL, *BEHIND)
    part_accounts_from_row(new)
    began = new.cli("status").stdout.rpartition("@")[2].strip()
    with subprocess.Popen([BINARY, "import", "--dir", new.dir, export], stderr=subprocess.DEVNULL) as importer:
        try:
            if not until(lambda: import_a_little(new, importer), 120) or importer.poll() is not None:
                undecided("the import was not caught under way")
        finally:
            importer.kill()
    time.sleep(3)
    _, lost = part_accounts_from_row(new)
    done = new.cli("lab recover", "--lost", f"2,3,{lost}")
    if done.returncode:
        undecided(f"the recovery failed: {done.stderr[-300:]}")
    # If no survivor has a closed timestamp, the cut is the beginning, or in earlier releases an estimate.
    return CONTROL or "estimate" in done.stdout or f"after {began}" in done.stdout


def judge(new: Lab) -> None:
    for _ in range(5):
        status, reply = new.call(*DECLINED)
        if status == 200:
            broken("a transfer that the old cluster had declined was paid")
    if "import" not in reply.get("detail", ""):
        undecided(f"the retry was answered with {status}: {reply}")
    holds("clients are still shut out")


with Lab("--nodes", 1, "--zones", 1, "--memory-mib", 512) as old:
    old.open([101], allow_negative=True)
    if old.call(*DECLINED)[0] != 422:
        undecided("the old cluster did not decline the transfer")
    # An imported transfer also writes a tally, near the import's row, so a recovery that had kept any would stay shut.
    old.open(range(102, 60_000))
    Path(export := f"{old.dir}/export").write_text(old.cli("export").stdout)
    for _ in range(TRIES):
        with Lab("--nodes", 6, "--memory-mib", 256) as new:
            if stage(new, export):
                judge(new)
        print("the first second was missed")
    undecided("the two nodes never died in the first second")
