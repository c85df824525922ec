"""Books that an earlier release once restored come to this one. A tenant's new customers got in before.

By default, 2fc6029d's cluster is upgraded in place, and `finalize` does that to 7d3d3572's. They must then get in.
In `finalize` the command is killed as soon as a node has pinned the format, and no customer may be refused meanwhile.
`restore` loads the books into an empty cluster that was upgraded while a node was down, and `recover` loses their
majority. Those may have lost accounts, so new customers must be refused.

--control upgrades books that were never restored.
"""

import itertools
import json
import pathlib
import subprocess
import time

import lab as labs
from lab import BINARY, Lab, broken, holds, undecided, until
from steps import CONTROL, PART, must, old_binary

OLD = old_binary(*(("7d3d3572", "TALLYDB_FORMAT_13") if PART == "finalize" else ("2fc6029d", "TALLYDB_FORMAT_11")))
NAMES = (f"customer/{number}" for number in itertools.count())


class Cluster(Lab):
    """A lab whose commands are those of one release."""

    binary = OLD

    def cli(self, verb: str, *args: object, timeout: int = 300) -> subprocess.CompletedProcess[str]:
        labs.BINARY = self.binary
        return super().cli(verb, *args, timeout=timeout)

    def stop_for_upgrade(self) -> None:
        must(self, "lab down")
        self.binary = BINARY

    def add_tenant(self) -> None:
        made = self.cli("token create", "shop", "--role", "app", "--accounts", "1000-99999", "--json")
        self.token = json.loads(made.stdout)["token"]

    def admits(self) -> bool | None:
        """Whether a new customer gets in, unless the answer says neither."""
        status, answer = self.call("/v1/accounts", {"name": next(NAMES)}, role=self.token)
        return True if status == 200 else False if "recover finish" in str(answer) else None

    def watch(self, seconds: float) -> set[bool]:
        if not until(lambda: self.admits() is not None, 60):
            undecided("no opening was answered")
        end, seen = time.monotonic() + seconds, set()
        while time.monotonic() < end:
            seen.add(self.admits())
        return {it for it in seen if it is not None}


def kill_finalize(lab: Cluster) -> None:
    """Opens accounts until a node has pinned the format, and then kills the command."""
    marks = [pathlib.Path(f"{lab.dir}/data/node{node}/identity") for node in (1, 2, 3)]
    command = subprocess.Popen([BINARY, "upgrade", "finalize", "--dir", lab.dir])
    end = time.monotonic() + 60
    while not any("format 14" in mark.read_text() for mark in marks) and time.monotonic() < end:
        if lab.admits() is False:
            command.kill()
            broken("a new customer was refused while the format was raised")
    command.kill()
    command.wait()


THREE = "--nodes", 3, "--zones", 3, "--memory-mib", 256, "--secure"
with Cluster("--nodes", 1, "--zones", 1, "--secure") as first, Cluster(*THREE) as lab:
    place = f"{first.dir}/backups"
    first.open([1])
    must(first, "backup", "--to", place)
    if PART == "restore":
        lab.stop_for_upgrade()
        must(lab, "lab start", 1)
        must(lab, "lab start", 2)
        until(lambda: lab.cli("upgrade status").returncode == 0, 60) or undecided("two nodes do not serve")
        must(lab, "restore", "--from", place)
        must(lab, "lab up")
        lab.add_tenant()
    else:
        if not CONTROL:
            must(lab, "restore", "--from", place)
        lab.add_tenant()
        until(lab.admits, 30) or undecided("no customer got in before the upgrade")
        lab.stop_for_upgrade()
        if PART == "recover":
            must(lab, "lab recover", "--lost", "2,3")
            lab.add_tenant()
        else:
            must(lab, "lab up")

    if PART in ("restore", "recover"):
        if lab.watch(10) != {False}:
            broken("a new customer was given an id that may be a lost account's")
        holds("new customers are refused")
    if PART == "finalize":
        kill_finalize(lab)
        if lab.watch(10) != {True}:
            broken("a new customer was refused after a killed finalize")
    must(lab, "upgrade finalize")
    if not until(lab.admits, 15):
        broken("new customers are refused")
    holds("a new customer gets in")
