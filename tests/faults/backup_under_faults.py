"""A backup, a follower and a restore each meet every fault, the first two under load: the command is killed, nodes are
killed and paused, ranges split, merge and move, and the store answers 503. Both commands must resume, and the
restored books must have exactly the transfers up to the last moment that was saved, which is after all that were
acknowledged.

With `--no-deletes` the store also has Object Lock, and deletes nothing.
"""

import json
import os
import random
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

from lab import BINARY, Lab, broken, holds, transfer, undecided, until
from object_store import Store
from steps import offered

PLACE = "s3://books/backups"
SIZE = ["--nodes", "6", "--memory-mib", "256"]
NODES = range(1, 7)
ACCOUNTS = range(1, 401)
TRANSFERS = 100_000  # With their metadata, they fill a dozen parts.

acknowledged: dict[str, str] = {}


def pay(lab: Lab, count: int) -> None:
    batch = []
    for _ in range(count):
        payer, payee = random.sample(ACCOUNTS, 2)
        batch.append(transfer(os.urandom(8).hex(), payer, payee, 1, metadata={"note": os.urandom(450).hex()}))
    status, reply = lab.call("/v1/transfers/batch", {"transfers": batch}, node=random.choice(NODES), timeout=8)
    for sent, result in zip(batch, reply["results"] if status == 200 else [], strict=False):
        if result["status"] == "committed":
            acknowledged[sent["id"]] = result["timestamp"]


def reshape(lab: Lab) -> None:
    """Any of these may be refused, since nodes are down or the range is too large."""
    account = random.choice(ACCOUNTS)
    for start in account, account + 1:
        lab.cli("range split", start, "--timeout", "3s")
    status, reply = lab.call(f"/v1/ranges?account={account}", timeout=3)
    if status == 200:
        found = reply["ranges"][0]
        replicas = [int(node) for node in found["replicas"]]
        for spare in set(NODES) - set(replicas):
            lab.call("/v1/admin/move", {"range": found["id"], "from": replicas[0], "to": spare}, timeout=3)
        lab.cli("range merge", found["id"], "--timeout", "3s")


def upset(lab: Lab, store: Store) -> None:
    """One round of every fault."""
    killed, paused = random.sample(NODES, 2)
    lab.signal(signal.SIGKILL, killed)
    store.down_until = time.monotonic() + 4
    reshape(lab)
    lab.cli("lab start", killed)
    lab.signal(signal.SIGSTOP, paused)
    time.sleep(12)  # Its tasks have been given to others by the time that it goes on with them.
    lab.signal(signal.SIGCONT, paused)
    reshape(lab)


@contextmanager
def running(lab: Lab, *words: str) -> Iterator[subprocess.Popen[str]]:
    """A command, which is killed at the end."""
    with subprocess.Popen([BINARY, *words, "--json", "--dir", lab.dir], stdout=subprocess.PIPE, text=True) as command:
        try:
            yield command
        finally:
            command.kill()


def outcome(command: subprocess.Popen[str]) -> Any:
    printed, _ = command.communicate(timeout=300)
    if command.returncode:
        broken(f"{command.args!r} did not ride out the faults")
    done = json.loads(printed)
    print(done)
    if not done["resumed_items"]:
        broken(f"{command.args!r} began afresh")
    if done["tasks_by_nodes"] <= done["tasks_by_command"]:
        broken(f"{command.args!r} did not go back to the nodes")
    return done


def books(lab: Lab, through: str) -> list[tuple[str, str, str]]:
    found, cursor, reached = [], "", 0
    while reached < int(through):
        status, page = lab.call(f"/v1/changes?limit=5000&cursor={cursor}")
        if status != 200:
            undecided(f"the feed: {page}")
        for change in page["changes"]:
            if change["kind"] == "transfer" and int(change["timestamp"]) <= int(through):
                found.append((change["id"], change["timestamp"], str(hash(json.dumps(change)))))
        cursor, reached = page["cursor"], int(page["through"])
    return found


def back_up(source: Lab, store: Store) -> str:
    """Returns the last moment that the follower reported as saved."""
    stop = threading.Event()

    def keep_paying() -> None:
        while not stop.wait(0.05):
            pay(source, 10)

    payer = threading.Thread(target=keep_paying, daemon=True)
    payer.start()
    with running(source, "backup", "--to", PLACE):
        if not until(lambda: store.names("checkpoint-000001"), 120):
            undecided("the backup made no checkpoint")
    newest = max(map(int, list(acknowledged.values())))
    with running(source, "backup", "--to", PLACE) as command:
        until(lambda: store.counts["copies"], 60)
        upset(source, store)
        full = outcome(command)
    if full["base"] or int(full["timestamp"]) < newest:
        broken("the resumed backup is not a full one of its own time")
    for name in store.names(f"backups/(?!{full['timestamp']})"):
        del store.files[name]

    store.upload_seconds = 0
    with running(source, "backup", "--follow", "--every", "500ms", "--to", PLACE) as command:
        upset(source, store)
        stop.set()
        payer.join()
        newest = max(map(int, acknowledged.values()))
        for line in command.stdout or []:
            if int(saved := str(json.loads(line)["timestamp"])) >= newest:
                break
        else:
            broken("the follower gave up")
        until(lambda: "manifest" not in str(store.names(store.names("backups/")[-1].rsplit("/", 1)[0])), 20)
    return saved


def restore(target: Lab, store: Store) -> Any:
    def loaded_parts() -> int:
        return store.counts["downloads"] - len(store.names(r"\.part$"))

    words = ["restore", "--from", PLACE]
    # The follower was killed, and a layer that it had under way looks like one that has lost its manifest.
    newest = store.names("manifest.json$")[-1].rsplit("/", 1)[0]
    later = {name.rsplit("/", 1)[0] for name in store.names("backups/")} - {
        name.rsplit("/", 1)[0] for name in store.names("/abandoned$")
    }
    if max(later) > newest:
        words += "--at", offered(target.cli(*words))
    store.counts["downloads"], store.download_seconds = 0, 0.3
    with running(target, *words) as command:
        if not until(lambda: loaded_parts() > len(store.names(r"\.part$")) / 3, 200) or command.poll() is not None:
            undecided("the restore was not interrupted while it loaded")
    if target.call("/v1/accounts/1")[0] == 200:
        broken("a cluster that is half restored serves")
    with running(target, *words) as command:
        store.counts["downloads"] = 0
        until(lambda: loaded_parts() > 0, 100)
        upset(target, store)
        return outcome(command)


store = Store()
store.locked = "--no-deletes" in sys.argv
store.deletes = not store.locked
with Lab(*SIZE) as source:
    source.open(ACCOUNTS, allow_negative=True)
    while len(acknowledged) < TRANSFERS:
        pay(source, 1000)
    store.flaky, store.upload_seconds = 0.03, 2
    saved = back_up(source, store)
    with Lab(*SIZE) as target:
        restored = restore(target, store)["timestamp"]
        old, new = books(source, restored), books(target, restored)
        if int(restored) < int(saved) or old != new:
            broken(f"saved through {saved} and restored through {restored}: {len(new)} transfers of {len(old)}")
        if lost := acknowledged.items() - {(id, timestamp) for id, timestamp, _ in new}:
            broken(f"{len(lost)} acknowledged transfers are not in the restored books")
        if not target.ok("/v1/audits", {})["balanced"]:
            broken("the restored books do not balance")
holds(f"{len(new)} transfers were restored, through {store.counts['SlowDown']} refusals of the store")
