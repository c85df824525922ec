"""A restore of archived history, which is loaded in windows of time, is killed again and again, and so are the nodes.
The same command must finish it, with the source's books, and the new archive must answer for old ids.

With `self-contained` the backup has its own copy of that history. --control kills nothing.
"""

import os
import random
import signal
import subprocess
import time

from lab import BINARY, Lab, broken, holds, transfer, undecided
from steps import CONTROL, PART, must

FLAGS = "--nodes", 3, "--zones", 3, "--memory-mib", 256, "--archive-after", "2s"
ACCOUNTS = range(1, 51)
KILLS = 4


def interrupt(lab: Lab, words: list[str]) -> None:
    """Kills the command and a node, soon after a window has been loaded."""
    with subprocess.Popen([BINARY, *words, "--json", "--dir", lab.dir], stderr=subprocess.PIPE, text=True) as command:
        if not any(line.startswith("archiving") for line in command.stderr or ()):
            undecided("the restore had too few windows")
        time.sleep(random.random() * 2)
        command.kill()
    lab.signal(signal.SIGKILL, node := random.randint(1, 3))
    must(lab, "lab start", node)


with Lab(*FLAGS) as old, Lab(*FLAGS) as new:
    old.open(ACCOUNTS, allow_negative=True)
    batches = []
    for batch in range(40):
        pairs = enumerate(random.sample(ACCOUNTS, 2) for _ in range(100))
        sent = [
            transfer(f"{batch}-{n}", payer, payee, 1, metadata=os.urandom(2000).hex()) for n, (payer, payee) in pairs
        ]
        batches.append((sent, old.ok("/v1/transfers/batch", {"transfers": sent})["results"]))
    time.sleep(8)
    place = f"{old.dir}/backups"
    must(old, "backup", "--to", place, *(["--self-contained"] if PART == "self-contained" else []))
    restore = ["restore", "--from", place]
    for _ in range(0 if CONTROL else KILLS):
        interrupt(new, restore)
    if (done := new.cli(*restore)).returncode:
        broken(f"the same command failed: {done.stderr[-300:]}")

    for sent, results in batches:
        again = new.ok("/v1/transfers/batch", {"transfers": sent})["results"]
        if [it["timestamp"] for it in again] != [it["timestamp"] for it in results]:
            broken("a retry did not get its first outcome")
    for account in ACCOUNTS:
        path = f"/v1/accounts/{account}/entries?limit=1000"
        if old.ok(path)["entries"] != new.ok(path)["entries"]:
            broken(f"account {account} has another statement")
    holds(f"the restore outlasted {0 if CONTROL else KILLS} kills")
