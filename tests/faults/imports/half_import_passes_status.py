"""An import is killed, so every client is shut out until somebody runs it again. The operator's commands must say so.

    status    `tallydb status` must fail, and name the import.
    switch    `backup --final` must refuse such books, and leave them fit for the import to be finished.
    standby   The promotion of a standby of such books must name the import, and the same export must finish it there.

--control lets the import finish.
"""

import json
import subprocess

from halfway import ONE, import_and_kill, long_export, said
from lab import BINARY, Lab, broken, holds, undecided, until
from steps import CONTROL, PART


def judge(done: subprocess.CompletedProcess[str], code: int) -> None:
    if (done.returncode, " import" in said(done)) != ((0, False) if CONTROL else (code, True)):
        broken(f"the command exits with {done.returncode}, and says: {said(done)[-300:]}")


def finish(lab: Lab, export: str) -> None:
    if not CONTROL and (again := lab.cli("import", export)).returncode:
        broken(f"the import cannot be finished: {said(again)[-200:]}")
    if PART != "switch" or not CONTROL:
        if not until(lambda: lab.call("/v1/accounts/2")[1].get("balance") == "107", 10):
            broken(f"account 2 is {lab.call('/v1/accounts/2')}")
    holds("the command told the truth, and the books were whole in the end")


with Lab(*ONE) as old, Lab(*ONE) as new:
    import_and_kill(new, export := long_export(old), finishes=CONTROL)
    place = f"{new.dir}/backups"
    if PART == "status":
        until(lambda: "catching up" not in new.cli("status").stdout, 10)
        judge(new.cli("status"), 3)
        finish(new, export)
    if PART == "switch":
        judge(new.cli("backup", "--final", "--to", place), 3)
        finish(new, export)

    judge(new.cli("backup", "--to", place), 0)
    with Lab(*ONE) as standby:
        words = [BINARY, "restore", "--follow", "--from", place, "--json", "--dir", standby.dir]
        with subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as follower:
            try:
                loaded = next(iter(follower.stdout or []), None) or undecided("the follower loaded nothing")
            finally:
                follower.kill()
        judge(standby.cli("restore", "--promote", "--at", json.loads(loaded)["timestamp"]), 0)
        finish(standby, export)
