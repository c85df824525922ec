"""Disks that fill refuse new writes, and keep serving. No read fails, and writes resume within 3 s. It needs root.

    sudden   another program fills one volume, and then all five. A leaseholder dies, and later all nodes lose power
    greedy   that program goes on taking whatever is freed. Only a process dies, since a reboot must flush the engine
    mirror   only the volumes of the log's second copies fill
    gradual  the nodes' own data fills what is left of small volumes
    stolen   writes of the engine find no space, although there was room a moment before
    shared   five secure nodes with an archive share one full file system, and operators go on with their work

--control gives the nodes no reserve, and holds only if reads are then seen to fail.
"""

import contextlib
import errno
import os
import random
import re
import shutil
import threading
import time
from collections.abc import Callable, Iterator

from lab import Lab, broken, holds, transfer, undecided, until
from rig import Books, Node, Rig, fill
from steps import CONTROL, PART, Json, must

RESUME_S = 3
SETTINGS = {"disk_reserve_mib": 0} if CONTROL else {}


@contextlib.contextmanager
def repeating(*steps: Callable[[], object]) -> Iterator[None]:
    stop = threading.Event()

    def repeat(step: Callable[[], object]) -> None:
        while not stop.wait(0.005):
            step()

    threads = [threading.Thread(target=repeat, args=[step], daemon=True) for step in steps]
    for thread in threads:
        thread.start()
    try:
        yield
    finally:
        stop.set()
        for thread in threads:
            thread.join()


def metric(node: Node, name: str) -> float:
    found = re.search(rf"^tallydb_{name} (\S+)$", str(node.call("/metrics")[1]), re.MULTILINE)
    return float(found[1]) if found else -1


def is_refusal(status: int, reply: Json) -> bool:
    return status == 429 and reply["code"] == "overloaded" and "disks are full" in reply["detail"]


class Clients:
    """The load, and strong reads of all accounts through `gateways`."""

    def __init__(self, rig: Rig, padding: int = 0) -> None:
        self.rig, self.gateways, self.reads = rig, rig.all, 0
        self.failed: list[object] = []
        self.books = Books(rig, padding=padding, pause=0 if padding else 0.01)
        self.made = self.books.new()
        if not self.books.send([self.made]):
            undecided("no first transfer")
        self.books.start(600)

    def read(self) -> None:
        node = random.choice(self.gateways)
        status, reply = node.call("/v1/balances", {"accounts": list(self.books.balances)})
        self.reads += 1
        if status != 200 or sum(int(it["balance"]) for it in reply["balances"]):
            self.failed.append((node.id, status, str(reply)[:200]))

    def check_reads(self, when: str) -> None:
        if self.failed or not all(node.alive for node in self.gateways):
            last_words = [node.log[-600:] for node in self.rig.all]
            broken(f"{when}, {len(self.failed)} reads failed: {self.failed[:2]}; {last_words}")

    def pay(self) -> tuple[int, Json]:
        """A new transfer, among two accounts that `books` does not follow."""
        new = transfer(os.urandom(8).hex(), 1001, 1002, 1)
        status, reply = random.choice(self.gateways).call("/v1/transfers", new)
        return status, reply

    def check_full(self, when: str) -> None:
        if not until(lambda: is_refusal(*self.pay()), 10):
            self.check_reads(when)
            broken(f"{when}, a new transfer got {self.pay()}")
        time.sleep(3)
        node, nonce = random.choice(self.gateways), {"id": os.urandom(8).hex()}
        for path, body in [
            ("/v1/transfers", self.made),
            ("/v1/accounts/1002/freeze", nonce),
            ("/v1/accounts/1002/unfreeze", {"id": "un" + nonce["id"]}),
        ]:
            if (answer := node.call(path, body))[0] != 200:
                broken(f"{when}, {path} got {answer}")
        if (audit := self.rig.cli("audit", via=self.gateways))[0]:
            broken(f"{when}, the audit failed: {audit}")
        self.check_reads(when)

    def await_writes(self) -> float:
        began = time.monotonic()
        if not until(lambda: self.pay()[0] == 200, RESUME_S):
            broken(f"{RESUME_S} s after room was made, a transfer got {self.pay()}")
        return time.monotonic() - began

    def conclude(self, story: str) -> None:
        self.books.stop()
        self.check_reads("in the end")
        if wrong := self.books.wrong():
            broken(f"{wrong} balances are wrong")
        if not until(lambda: self.rig.cli("status")[0] == 0 and self.rig.cli("range", "verify")[0] == 0, 60):
            broken(f"the cluster did not recover: {self.rig.cli('status')}")
        if any(node.set_aside for node in self.rig.all):
            broken("a full disk was taken for a damaged one")
        made, refused = self.books.acknowledged, self.books.refused
        holds(f"{made} transfers made, {refused} refused, and {self.reads} reads with no failure; {story}")


def start(rig: Rig, padding: int = 0) -> Clients:
    rig.ok("/v1/accounts/batch", {"accounts": [{"id": id, "allow_negative": True} for id in (1001, 1002)]})
    return Clients(rig, padding)


def move_mirror(rig: Rig, node: Node) -> str:
    node.kill()
    volume: str = rig.memory(f"mirror-{node.id}", "128m")
    mirror = f"{node.data}/store/log/mirror"
    os.symlink(shutil.move(mirror, volume), mirror)
    node.start()
    if not rig.ready(60):
        undecided("the node did not come back")
    return volume


def filled_by_another(rig: Rig) -> None:
    volumes = [move_mirror(rig, node) if PART == "mirror" else node.volume.path for node in rig.all]
    clients = start(rig)
    filled: list[str] = []

    def snatch() -> None:
        for path in filled if PART == "greedy" else ():
            fill(path)

    def is_back(node: Node) -> bool:
        """A node is ready only once its engine has flushed, which a greedy program can prevent."""
        if PART != "greedy":
            return bool(node.ready())
        return bool(node.call("/v1/balances", {"accounts": list(clients.books.balances)})[0] == 200)

    with repeating(snatch, clients.read, clients.read):
        time.sleep(2)
        filled.append(volumes[0])
        fill(volumes[0])
        if not until(
            lambda: "The disk of node 1 is full" in rig.cli("status")[1] and metric(rig[1], "leases") <= 0, 10
        ):
            broken(f"with one disk full: {rig.cli('status')}")
        if failed := [answer for answer in (clients.pay() for _ in range(50)) if answer[0] != 200]:
            broken(f"one full disk stopped the others: {failed[0]}")
        if (audit := rig.cli("audit", via=[rig[1]]))[0]:
            broken(f"with one disk full, the audit failed: {audit}")

        filled[:] = volumes
        for path in volumes:
            fill(path)
        clients.check_full("with all disks full")

        victim = rig[int(rig.ok("/v1/ranges?account=1")["ranges"][0]["leader"])]
        clients.gateways = [node for node in rig.all if node is not victim]
        time.sleep(1)
        victim.kill()
        clients.check_full("after a leaseholder died")
        victim.start()
        if not until(lambda: is_back(victim), 60):
            broken(f"a node did not restart on its full disk: {victim.log[-500:]}")
        clients.gateways = rig.all
        clients.check_full("after a restart")
    if PART != "greedy":
        rig.cut(rig.all)
        for node in rig.all:
            node.start()
        if not rig.ready(60):
            broken(f"the cluster did not start on full disks: {[node.call('/readyz') for node in rig.all]}")
        with repeating(clients.read, clients.read):
            clients.check_full("after a blackout")
    left = min(metric(node, "disk_reserve_left_bytes") / metric(node, "disk_reserve_bytes") for node in rig.all)
    with repeating(clients.read):
        for path in volumes:
            os.remove(f"{path}/filler")
        took = clients.await_writes()
    clients.conclude(f"{left:.0%} of the reserve was left, and writes resumed after {took:.2f} s")


def control(rig: Rig) -> None:
    clients = start(rig, padding=1000)
    with repeating(clients.read):
        for node in rig.all:
            fill(node.volume.path)
        if not until(lambda: clients.failed, 120):
            broken("no read failed, although the nodes have no reserve")
    holds(f"with no reserve reads failed, as they must: {clients.failed[0]}")


def filled_by_itself(rig: Rig) -> None:
    for node in rig.all:
        with open(f"{node.volume.path}/filler", "wb") as filler:
            os.posix_fallocate(filler.fileno(), 0, 128 << 20)
    clients = start(rig, padding=1000)

    def stays_full() -> bool:
        return is_refusal(*clients.pay()) and not until(lambda: not is_refusal(*clients.pay()), 5)

    with repeating(clients.read):
        if not until(stays_full, 400):
            clients.check_reads("while the disks filled")
            undecided("the disks did not fill up")
        clients.check_full("with all disks full")
        for node in rig.all:
            os.remove(f"{node.volume.path}/filler")
        took = clients.await_writes()
    clients.conclude(f"writes resumed after {took:.2f} s")


def stolen(rig: Rig) -> None:
    clients = start(rig, padding=1000)
    patterns = [f"sync */engine/{name}" for name in ("*.sst", "MANIFEST-*", "SYNCED*")] * 4
    with repeating(clients.read):
        for pattern in patterns:
            for node in rig.all:
                node.points.arm(pattern, random.randint(1, 3), errno.ENOSPC)
            if not until(lambda: all(node.points.hit or not node.alive for node in rig.all), 120):
                undecided(f"no {pattern}")
            clients.check_reads(f"after a failed {pattern}")
    openings = sum(node.log.count("opened the engine again") for node in rig.all)
    rig.cut(rig.all)
    for node in rig.all:
        node.start()
    if not rig.ready(60):
        broken(f"the cluster did not come back: {[node.log[-300:] for node in rig.all]}")
    clients.conclude(f"the engines were opened again {openings} times")


def shared(rig: Rig) -> None:
    volume, archive = rig.memory("shared", "512m"), rig.memory("archive", "64m")
    lab = Lab("--secure", "--memory-mib", 256, "--archive", archive, "--archive-after", "5s")
    os.rmdir(lab.dir)
    lab.dir = f"{volume}/lab"
    with lab:
        lab.open([1, 2, 3], allow_negative=True)
        token = lab.ok("/v1/admin/tokens", {"name": "leaked", "role": "app"})["token"]
        lab.ok("/v1/transfers", transfer("made", 1, 2, 5))
        fill(volume)

        def files() -> int:
            return sum(name.endswith(".parquet") for _, _, names in os.walk(archive) for name in names)

        before = files()
        if not until(lambda: is_refusal(*lab.call("/v1/transfers", transfer(os.urandom(8).hex(), 1, 2, 5))), 10):
            broken("no transfer was refused")
        for path, body in [
            ("/v1/admin/tokens/revoke", {"name": "leaked"}),
            ("/v1/accounts/2/freeze", {"id": "fraud"}),
            ("/v1/admin/split", {"account": 2}),
            ("/v1/changes", None),
            ("/v1/accounts/2/entries", None),
        ]:
            if (answer := lab.call(path, body))[0] // 100 != 2:
                broken(f"{path} got {answer}")
        if not until(lambda: lab.call("/v1/balances", {"accounts": [1]}, role=token)[0] == 401, 10):
            broken("a revoked token still works")
        if (done := lab.cli("backup", "--to", f"{rig.dir}/backup")).returncode:
            broken(f"the backup failed: {done.stderr[-300:]}")
        if not until(lambda: files() > before, 120):
            broken("nothing was archived")
        os.remove(f"{volume}/filler")
        if not until(lambda: lab.call("/v1/transfers", transfer("after", 1, 3, 5))[0] == 200, RESUME_S):
            broken("writes did not resume")
        must(lab, "audit")
        holds("a revocation, a freeze, a split, the feed, a backup and the archive went on")


COUNT, MIB = {"shared": (0, 0), "gradual": (3, 256), "stolen": (3, 2048)}.get(PART, (5, 256))
with Rig(COUNT, mib=MIB, **SETTINGS) as rig:
    if rig.all:
        rig.found()
    parts = {"gradual": filled_by_itself, "stolen": stolen, "shared": shared}
    (control if CONTROL else parts.get(PART, filled_by_another))(rig)
