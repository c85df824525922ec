"""Backups are moved to a share while `backup --follow` runs: they are copied, and the share is mounted over the folder.
Later the share is unmounted, and a payment is made.
The follower must wait, and the share must get that payment once it is back.

--control deletes the local copy before the share is mounted. A rename stands for each mount.
"""

import json
import os
import shutil
import signal
import subprocess
import tempfile

from lab import BINARY, Lab, broken, holds, transfer, undecided, until
from standbys import ONE, balance, first_payment, printed
from steps import CONTROL


def saved() -> list[int]:
    with open(log) as said:
        return [int(json.loads(line)["timestamp"]) for line in said if line.endswith("\n")]


def await_layers(count: int) -> None:
    wanted = len(saved()) + count
    if not until(lambda: len(saved()) >= wanted, 60):
        undecided("no layer was saved")


with tempfile.TemporaryDirectory() as top, Lab(*ONE) as source, Lab(*ONE) as restored:
    point, covered, share, log = (f"{top}/{name}" for name in ("mnt", "covered", "share", "said"))
    first_payment(source)
    words = [BINARY, "backup", "--follow", "--every", "2s", "--to", f"{point}/books", "--json", "--dir", source.dir]
    with open(log, "a") as out, subprocess.Popen(words, stdout=out) as follower:
        try:
            await_layers(2)
            # Otherwise the share could lack a layer, and be an older copy itself.
            follower.send_signal(signal.SIGSTOP)
            os.waitpid(follower.pid, os.WUNTRACED)
            shutil.copytree(point, share)
            if CONTROL:
                shutil.rmtree(f"{point}/books")
            os.rename(point, covered)
            os.rename(share, point)
            follower.send_signal(signal.SIGCONT)
            await_layers(3)
            os.rename(point, share)
            os.rename(covered, point)
            paid = int(source.ok("/v1/transfers", transfer("second", 1, 2, 10))["timestamp"])
            if until(lambda: max(saved()) > paid, 20):
                broken(f"the follower saved backup {max(saved())} on the copy that the share had covered")
            os.rename(point, covered)
            os.rename(share, point)
            if not until(lambda: max(saved()) > paid, 60):
                broken("the share is mounted, and the payment is not saved")
        finally:
            follower.kill()
    printed(restored, "restore", "--from", f"{point}/books", "--at", max(saved()))
    if (found := balance(restored)) != 11:
        broken(f"the balance was 11 by backup {max(saved())}, and the share restores {found}")
    holds("the follower waited for the share, which has the payment")
