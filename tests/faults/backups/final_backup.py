"""A final backup has all that its cluster ever acknowledges, and that cluster then neither pays nor tells the present.

    steps   an auditor and a bad place are refused, a fence is called off, and the command is killed at each step
    faults  nodes are killed, paused, cut off and emptied, and ranges split and merge, before the fence and after it

Payments and a `backup --follow` run throughout.
With --control the last backup is a plain one, and the case holds only if it notices what that lacks.
"""

import json
import os
import random
import subprocess
import tempfile
import threading
import time

from lab import BINARY, Lab, broken, holds, transfer, undecided, until
from steps import CONTROL, PART, Json, conclude, must
from upsets import await_ready, repeating, upset

HAS_FAULTS = PART == "faults"
NODES = range(1, 6 if HAS_FAULTS else 4)
SIZE = "--nodes", len(NODES), "--zones", len(NODES), "--memory-mib", 512, "--secure"
ACCOUNTS = list(range(1, 41))

acknowledged: dict[str, Json] = {}
refused: set[str] = set()


def pay(lab: Lab) -> int:
    payer, payee = random.sample(ACCOUNTS, 2)
    sent = transfer(os.urandom(8).hex(), payer, payee, 1)
    status, reply = lab.call("/v1/transfers", sent, node=random.choice(NODES), role="app", timeout=15)
    if status == 200:
        acknowledged[sent["id"]] = sent
    elif reply.get("code") == "fenced":
        refused.add(sent["id"])
    time.sleep(0.01)
    return int(status)


def begin(lab: Lab, *flags: str) -> subprocess.Popen[str]:
    words = [BINARY, "backup", "--json", "--dir", lab.dir, *flags]
    return subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)


def kill_at(lab: Lab, place: str, step: str) -> None:
    """Kills the command once it says that it takes this step."""
    with begin(lab, "--final", "--to", place) as command:
        if not any(step in line for line in command.stderr or []):
            broken(f"the command ended before {step}")
        command.kill()


def refusals(lab: Lab, place: str) -> None:
    auditor = lab.cli("backup", "--final", "--to", place, "--token", lab.info["tokens"]["auditor"])
    nowhere = lab.cli("backup", "--final", "--to", f"{lab.dir}/lab.json/backups")
    if auditor.returncode != 6 or nowhere.returncode in (0, 5):
        broken(f"an auditor got {auditor.returncode}, and a place that cannot be written {nowhere.returncode}")
    if "fence" in json.dumps(lab.ok("/v1/actions?limit=1000")):
        broken("a command that was refused has touched the fence")


def call_off(lab: Lab, place: str) -> None:
    """The place is lost between the first layer and the second."""
    lost = f"{place}-lost"
    with begin(lab, "--final", "--to", lost) as command:
        next(line for line in command.stderr or [] if "raising" in line)
        os.rename(lost, f"{lost}-moved")
        said = command.communicate(timeout=300)[1]
    if command.returncode != 5 or "--call-off" not in said:
        undecided(f"the command did not fail behind the fence: {command.returncode} {said}")
    if not until(lambda: pay(lab) == 410, 30) or not until(lambda: "--call-off" in lab.cli("status").stdout, 30):
        broken("a fence that is raised lets payments through, or `status` does not tell of it")
    must(lab, "backup", "--call-off")
    if not until(lambda: pay(lab) == 200, 30):
        broken("no payment commits after the fence was called off")


def finish(lab: Lab, place: str) -> Json:
    for _ in range(10):
        done = lab.cli("backup", "--json", "--to", place, "--incremental" if CONTROL else "--final", timeout=900)
        if done.returncode not in (4, 5):
            break
    if done.returncode:
        broken(f"the backup failed with {done.returncode}: {done.stderr[-300:]}")
    return dict(json.loads(done.stdout))


def drain(lab: Lab, cursor: str = "") -> tuple[set[str], str, str]:
    """The ids in the feed from a cursor on, the last cursor, and the code that ended it, if any did."""
    ids: set[str] = set()
    while True:
        status, page = lab.call(f"/v1/changes?limit=1000&cursor={cursor}", role="app")
        if status in (0, 429, 503):
            continue
        if status != 200:
            return ids, cursor, page["code"]
        ids |= {change["id"] for change in page["changes"] if change["kind"] == "transfer"}
        if not page["changes"] and cursor and not is_sealed(lab):
            return ids, page["cursor"], ""
        cursor = page["cursor"]


def is_sealed(lab: Lab) -> bool:
    return bool(lab.call("/v1/accounts/1")[0] == 410)


def faults_of_source(lab: Lab, sealed_at: str) -> list[str]:
    faults, sent = [], next(iter(acknowledged.values()))
    present: list[tuple[str, Json | None]] = [
        ("/v1/transfers", transfer("late", 1, 2, 1)),
        ("/v1/holds", transfer("late", 3, 4, 1, expires_in_ms=1000)),
        ("/v1/accounts", {"id": 99}),
        ("/v1/accounts", {"id": 98, "allow_negative": True}),
        ("/v1/accounts", {"name": "late"}),
        ("/v1/accounts/1/freeze", {"id": "late"}),
        ("/v1/accounts/1", None),
        ("/v1/accounts/1/entries", None),
        ("/v1/accounts/1/holds/open", None),
        ("/v1/accounts/1/holds/open/capture", {}),
        ("/v1/accounts/1/transfers/unknown", None),
        ("/v1/balances", {"accounts": [1, 40], "max_staleness_ms": 60_000}),
        ("/v1/audits", {}),
    ]
    for node in NODES:
        for path, body in present:
            if (answer := lab.call(path, body, node=node))[1].get("code") != "fenced":
                faults.append(f"node {node} answered {path} with {answer}")
    if lab.call("/v1/transfers", sent)[0] != 200 or not lab.ok("/v1/audits", {"at": sealed_at})["balanced"]:
        faults.append("a retry or an audit of the past is not answered")
    if lab.call(f"/v1/accounts/1/holds/open?at={sealed_at}")[1].get("status") != "held":
        faults.append("a hold cannot be read as of the seal")
    logged = {it["action"] for it in lab.ok("/v1/actions?limit=1000")["actions"]}
    if not {"raise_fence", "seal_fence"} <= logged:
        faults.append(f"the action log has only {logged}")
    if lab.cli("backup", "--call-off").returncode != 3:
        faults.append("a sealed fence was called off")
    return faults


with tempfile.TemporaryDirectory() as folder, Lab(*SIZE) as source:
    place = f"{folder}/backups"
    source.open(ACCOUNTS, allow_negative=True)
    source.ok("/v1/holds", transfer("open", 1, 2, 1, expires_in_ms=3_600_000))
    for account in 11, 21, 31:
        source.ok("/v1/admin/split", {"account": account})
    follower = begin(source, "--follow", "--every", "1s", "--to", place)
    try:
        next(iter(follower.stdout or []))
        with repeating(*4 * [lambda: pay(source)]):
            if HAS_FAULTS:
                upsetter = threading.Thread(target=upset, args=(source, ACCOUNTS))
                upsetter.start()
                time.sleep(random.uniform(3, 20))
            elif not CONTROL:
                refusals(source, place)
                call_off(source, place)
            if not CONTROL and not HAS_FAULTS:
                kill_at(source, place, "raising")
                kill_at(source, place, "sealing")
            final = finish(source, place)
            upsetter.join() if HAS_FAULTS else time.sleep(1)
        if not CONTROL and follower.communicate(timeout=120) and follower.returncode:
            broken(f"the follower ended with {follower.returncode}")
    finally:
        follower.kill()

    faults = []
    if not CONTROL:
        must(source, "lab down")
        must(source, "lab up")
        await_ready(source)
        sealed_at = until(lambda: json.loads(source.cli("status", "--json").stdout or "{}").get("sealed_at"), 60)
        faults = faults_of_source(source, sealed_at or broken("`status` does not tell of the seal"))
        backups = sorted(os.listdir(place))
        if not final["final"] or not finish(source, place)["final"] or sorted(os.listdir(place)) != backups:
            faults.append("the backup is not final, or the same command has added another")
    fed, cursor, ending = drain(source)

    with Lab(*SIZE) as successor:
        must(successor, "restore", "--from", place, *(["--at", final["timestamp"]] if CONTROL else []))
        restored = drain(successor)[0]
        lost = acknowledged.keys() - restored
        if CONTROL:
            holds(f"a plain backup lacks {len(lost)} transfers") if lost else broken("the control lost nothing")
        if lost or refused & restored or fed != restored or ending != "fenced" or not refused:
            faults.append(f"{len(lost)} lost, {len(refused & restored)} refused but kept")
            faults.append(f"the feed differs in {len(fed ^ restored)}, and ended with {ending!r}")
        successor.ok("/v1/transfers", transfer("late", 1, 2, 1), role="app")
        if (rest := drain(successor, cursor))[0] != {"late"}:
            faults.append(f"the source's last cursor does not go on: {rest}")
        must(successor, "backup", "--incremental", "--to", place)
        if source.cli("backup", "--to", place).returncode != 3:
            faults.append("the fenced cluster has hidden its successor's backup")
conclude(faults, f"all {len(acknowledged)} acknowledged transfers were restored, and none of {len(refused)} refused")
