"""A standby under load and faults must open with exactly what its source had acknowledged.

    switch    The follower and the standby's nodes are killed and paused, and its ranges change. The source is then
              fenced under load. Nothing that it acknowledged may be missing, and no payment may be made twice.
    disaster  The same faults, with the backups in S3. The source and its backups' follower are then killed, and
              promotions are killed until one ends. The books must be the source's as of the newest complete layer.
    rivals    Two followers and three promotions, to two moments, run at once, while layers keep coming.
    damage    A layer's file is damaged, and then another layer is lost. The follower must load neither, and go on
              once the file is back, or a full backup has come.

Both clusters archive their history within seconds. --control leaves the faults out.
"""

import contextlib
import glob
import json
import os
import random
import re
import shutil
import signal
import subprocess
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

from lab import BINARY, Lab, broken, holds, transfer, undecided, until
from object_store import Store
from steps import CONTROL, PART, Json, must, offered

FLAGS = "--nodes", 3, "--zones", 3, "--memory-mib", 256, "--archive-after", "3s"
NODES = 1, 2, 3
ACCOUNTS = range(1, 201)
ROUNDS = 6


class Payer(threading.Thread):
    """Pays until it is stopped, and keeps each acknowledged timestamp, and each transfer that had no outcome."""

    def __init__(self, lab: Lab) -> None:
        super().__init__(daemon=True)
        self.lab, self.stop = lab, threading.Event()
        self.acknowledged: dict[str, int] = {}
        self.unsettled: list[Json] = []

    def run(self) -> None:
        while not self.stop.wait(0.05):
            pairs = (random.sample(ACCOUNTS, 2) for _ in range(20))
            batch = [transfer(os.urandom(8).hex(), payer, payee, 1, metadata="x" * 200) for payer, payee in pairs]
            status, reply = self.lab.call("/v1/transfers/batch", {"transfers": batch}, random.choice(NODES), timeout=8)
            results: list[Json] = reply["results"] if status == 200 else [{}] * len(batch)
            for sent, result in zip(batch, results, strict=True):
                if result.get("status") == "committed":
                    self.acknowledged[sent["id"]] = int(result["timestamp"])
                else:
                    self.unsettled.append(sent)

    def end(self) -> None:
        self.stop.set()
        self.join()


class Command:
    """A command in the background, and the moments that it has printed."""

    def __init__(self, lab: Lab, *words: str) -> None:
        self.line = [BINARY, *words, "--json", "--dir", lab.dir]
        self.printed: list[Json] = []
        self.start()
        commands.callback(self.kill)

    def start(self) -> None:
        self.process = subprocess.Popen(self.line, stdout=subprocess.PIPE, text=True)
        self.reader = threading.Thread(target=self.read, args=[self.process], daemon=True)
        self.reader.start()

    def read(self, process: subprocess.Popen[str]) -> None:
        for line in process.stdout or ():
            self.printed.append(json.loads(line))

    def kill(self) -> None:
        self.process.kill()
        self.wait()

    def wait(self) -> int:
        status = self.process.wait(240)
        self.reader.join()
        return status

    def newest(self) -> int:
        return int(self.printed[-1]["timestamp"]) if self.printed else 0

    def reach(self, moment: int) -> None:
        until(lambda: self.newest() >= moment or self.process.poll() is not None, 180)
        if self.newest() < moment:
            broken(f"{self.line[1:3]} is at {self.newest()}, short of {moment}; its exit code is {self.process.poll()}")


def changes(lab: Lab, through: int) -> Iterator[Json]:
    cursor, reached, deadline = "", 0, time.monotonic() + 180
    while reached < through:
        status, page = lab.call(f"/v1/changes?limit=5000&cursor={cursor}")
        if status == 200:
            yield from (change for change in page["changes"] if int(change["timestamp"]) <= through)
            cursor, reached = page["cursor"], int(page["through"])
        elif page["code"] == "fenced":
            return
        elif time.monotonic() > deadline:
            undecided(f"the feed: {page}")


def now(lab: Lab) -> int:
    return int(lab.ok("/v1/clock")["latest"])


def upset(standby: Lab, follower: Command) -> None:
    """Some of these orders are refused, since a node is down."""
    for _ in range(0 if CONTROL else ROUNDS):
        time.sleep(random.random() * 2)
        follower.kill()
        follower.start()
        killed, paused = random.sample(NODES, 2)
        time.sleep(random.random() * 2)
        standby.signal(signal.SIGKILL, killed)
        standby.cli("range split", random.choice(ACCOUNTS), "--timeout", "3s")
        standby.cli("lab start", killed)
        standby.signal(signal.SIGSTOP, paused)
        time.sleep(2)
        standby.signal(signal.SIGCONT, paused)
        standby.cli("range merge", random.randrange(3, 6), "--timeout", "3s")
    if not CONTROL:
        follower.reach(now(standby))
        standby.signal(signal.SIGKILL, *NODES)
        for node in NODES:
            standby.cli("lab start", node)
    follower.reach(now(source))


def promote(standby: Lab, *flags: str) -> Json:
    if standby.call("/v1/accounts/1")[0] == 200:
        broken("the standby serves before it is promoted")
    promotion = Command(standby, "restore", "--promote", *flags)
    if promotion.wait():
        broken("the promotion failed")
    return promotion.printed[0]


def switch(standby: Lab, follower: Command) -> Json:
    upset(standby, follower)
    if not glob.glob(f"{standby.dir}/archive/**/*.parquet", recursive=True):
        broken("the standby has archived nothing")
    must(source, "backup", "--final", "--to", place)
    promoted = promote(standby)
    payer.end()
    if not promoted["final"] or max(payer.acknowledged.values()) > int(promoted["timestamp"]):
        broken(f"the source acknowledged a transfer after {promoted}")
    if not payer.unsettled:
        undecided("the fence met no load")
    return promoted


def disaster(standby: Lab, follower: Command) -> Json:
    store.flaky = 0 if CONTROL else 0.02
    upset(standby, follower)
    follower.kill()
    backups.reach(now(source) + 3_000_000_000)
    source.signal(signal.SIGKILL, *NODES)
    backups.kill()
    payer.end()
    at = offered(standby.cli("restore", "--promote"))
    promotion, patience = Command(standby, "restore", "--promote", "--at", at), 240 if CONTROL else 0.05
    while True:
        with contextlib.suppress(subprocess.TimeoutExpired):
            promotion.process.wait(patience)
            break
        promotion.kill()
        promotion.start()
        patience *= 1.3
    if promotion.wait():
        broken("the promotion failed")
    promoted = promotion.printed[-1]
    if promoted["final"] or f"/{promoted['timestamp']}/" not in store.names("manifest.json$")[-1]:
        broken(f"that is not the newest complete layer: {promoted}")
    for node in NODES:
        source.cli("lab start", node)
    return promoted


def rivals(standby: Lab, follower: Command) -> Json:
    def promote(at: int) -> subprocess.CompletedProcess[str]:
        return standby.cli("restore", "--promote", "--json", "--at", at)

    def was_passed(at: int, refusal: subprocess.CompletedProcess[str]) -> bool:
        loaded = re.search(r"has loaded some of the books up to (\d+)", refusal.stderr)
        return refusal.returncode == 3 and loaded is not None and int(loaded[1]) > at

    followers = [follower] if CONTROL else [follower, Command(standby, "restore", "--follow", "--from", place)]
    time.sleep(10)
    followers[-1].reach(now(source))
    for _ in range(20):
        # The followers are held back for two layers, and then race the promotions for both.
        for each in followers:
            each.process.send_signal(signal.SIGSTOP)
        backups.reach(now(source))
        earlier = backups.newest()
        backups.reach(earlier + 1)
        later = backups.newest()
        moments = [later] if CONTROL else [earlier, later, later]
        with ThreadPoolExecutor(len(moments)) as pool:
            running = pool.map(promote, moments)
            for each in followers:
                each.process.send_signal(signal.SIGCONT)
            ended = list(zip(moments, running, strict=True))
        if not all(was_passed(at, run) for at, run in ended):
            break
    opened: list[Json] = [json.loads(run.stdout) for _, run in ended if run.returncode == 0]
    if len(named := {int(each["timestamp"]) for each in opened}) != 1:
        broken(f"the promotions do not name one moment: {ended}")
    if any(run.returncode != (0 if at in named else 3) for at, run in ended) or any(it.wait() for it in followers):
        broken(f"a promotion or a follower failed: {ended}")
    backups.reach(now(source))
    payer.end()
    return opened[0]


def damage(standby: Lab, follower: Command) -> Json:
    def spoil_a_layer() -> str:
        """Returns a file of a layer that the follower has yet to see."""
        follower.process.send_signal(signal.SIGSTOP)
        backups.reach(now(source))
        while not (parts := glob.glob(f"{place}/{backups.newest()}/*.part")):
            backups.reach(now(source))
        backups.reach(now(source))
        return parts[0]

    def expect_a_halt(part: str) -> None:
        follower.process.send_signal(signal.SIGCONT)
        time.sleep(8)
        if follower.process.poll() is not None or follower.newest() >= int(part.split("/")[-2]):
            broken("the follower ended, or went past a bad layer")
        if int(offered(standby.cli("restore", "--promote"))) >= int(part.split("/")[-2]):
            broken("a promotion offered a moment beyond a bad layer")

    if not CONTROL:
        part = spoil_a_layer()
        shutil.copy(part, sound := f"{source.dir}/sound")
        with open(part, "r+b") as file:
            file.write(b"rot")
        expect_a_halt(part)
        os.replace(sound, part)
        follower.reach(now(source))
        shutil.rmtree(os.path.dirname(part := spoil_a_layer()))
        expect_a_halt(part)
    backups.kill()
    moment = now(source)
    must(source, "backup", "--to", place, "--self-contained")
    follower.reach(moment)
    payer.end()
    return promote(standby, "--at", offered(standby.cli("restore", "--promote")))


store = Store()
with Lab(*FLAGS) as source, Lab(*FLAGS) as target, contextlib.ExitStack() as commands:
    place = "s3://books/backups" if PART == "disaster" else f"{source.dir}/backups"
    source.open(ACCOUNTS, allow_negative=True)
    (payer := Payer(source)).start()
    commands.callback(payer.end)
    backups = Command(source, "backup", "--follow", "--every", "1s", "--to", place)
    backups.reach(1)
    following = Command(target, "restore", "--follow", "--from", place)
    following.reach(1)
    part = {"switch": switch, "disaster": disaster, "rivals": rivals, "damage": damage}[PART]
    moment = int(part(target, following)["timestamp"])

    old, new = list(changes(source, moment)), list(changes(target, now(target)))
    if old != new:
        broken(f"the source had {len(old)} changes by {moment}, and the standby has {len(new)}")
    kept = {change["id"]: int(change["timestamp"]) for change in new if change["kind"] == "transfer"}
    if lost := [id for id, at in payer.acknowledged.items() if at <= moment and kept.get(id) != at]:
        broken(f"{len(lost)} acknowledged transfers are missing")
    for start in range(0, len(payer.unsettled), 1000):
        target.ok("/v1/transfers/batch", {"transfers": payer.unsettled[start : start + 1000]})
    paid = [change["id"] for change in changes(target, now(target)) if change["kind"] == "transfer"]
    if len(paid) != len(set(paid)) or not target.ok("/v1/audits", {})["balanced"]:
        broken("a transfer was paid twice, or the books do not balance")
    holds(f"the standby opened with {len(kept)} transfers, after {len(following.printed)} layers")
