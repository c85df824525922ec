"""Node 5 is down while a backup is restored, so its disk has the blank range, over all keys. Later four nodes of six
are lost. Node 6 has some ranges, and the others have no replica left. `recover` must refuse, or give books that are
whole up to the moment that it names.

`idle` makes no payment after the restore, and `paying` makes one across the ranges. `standby` loads and promotes a
standby in place of the restore. --control kills node 5 just after the restore, and not just before it.
"""

import json
import tempfile
import time

from lab import Lab, broken, holds, transfer, undecided, until
from standbys import load_once, promote_after_disaster
from steps import CONTROL, PART, must

SMALL = "--memory-mib", 256
ONE = "--nodes", 1, "--zones", 1, *SMALL


def books(lab: Lab, at: str) -> tuple[list[object], object]:
    answers = [lab.call(f"/v1/accounts/{id}?at={at}", node=1) for id in (1, 2, 200)]
    if any(status not in (200, 404) for status, _ in answers):
        undecided(answers)
    return [reply.get("balance") for _, reply in answers], lab.ok("/v1/audits", {"at": at})["balanced"]


def move(lab: Lab, account: int, source: int, target: int) -> None:
    def is_there() -> bool:
        found = lab.range_of(account)
        lab.cli("range move", found["id"], "--from", source, "--to", target)
        return target in map(int, lab.range_of(account)["replicas"])

    until(is_there, 60) or undecided(f"no move: {lab.range_of(account)}")


with tempfile.TemporaryDirectory() as top:
    with Lab(*ONE) as old:
        old.open([1], allow_negative=True)
        old.open([2, 200])
        old.ok("/v1/transfers", transfer("a", 1, 2, 7))
        paid = old.ok("/v1/transfers", transfer("b", 1, 200, 500))["timestamp"]
        wanted = books(old, paid)
        must(old, "backup", "--to", f"{top}/backups")

    with Lab("--nodes", 5, "--zones", 5, *SMALL) as lab:
        lab.ok("/v1/audits", {})
        time.sleep(2)
        if not CONTROL:
            must(lab, "lab kill", 5)
        if PART == "standby":
            load_once(lab, f"{top}/backups")
            promote_after_disaster(lab)
        else:
            must(lab, "restore", "--from", f"{top}/backups")
        if books(lab, paid) != wanted:
            undecided("the restore is wrong")
        if CONTROL:
            time.sleep(3)
            must(lab, "lab kill", 5)
        must(lab, "lab add", "--zone", 1)
        must(lab, "range split", 100)
        move(lab, 1, 1, 6)
        if PART == "paying":
            lab.ok("/v1/transfers", transfer("c", 1, 200, 1))
            time.sleep(1)
        if 6 in map(int, lab.range_of(200)["replicas"]):
            move(lab, 200, 6, 1)
        time.sleep(1)
        print([(it["id"], it["replicas"]) for it in lab.ok("/v1/ranges")["ranges"]])
        lab.signal(9, 1, 2, 3, 4, 6)
        done = lab.cli("lab recover", "--lost", "1,2,3,4")
        print(done.stdout, done.stderr[-600:])
        if done.returncode and "cut" not in lab.cli("recover verify", "--json").stdout:
            (holds if "replica" in done.stderr or "restore" in done.stderr else undecided)("the recovery was refused")
        verdict = json.loads(lab.cli("recover verify", "--json").stdout)
        print(verdict)
        cut = verdict.get("cut") or verdict["intact_through"]
        if int(cut) < int(paid):
            holds("it says that these payments may be lost")
        if done.returncode:
            must(lab, "backup", "--self-contained", "--to", f"{top}/salvage")
            with Lab(*ONE) as next:
                must(next, "restore", "--from", f"{top}/salvage")
                found = books(next, paid)
        else:
            found = books(lab, paid)
        if found != wanted:
            broken(
                f"the books are said to be whole through {cut}. At {paid}, the balances and `balanced` "
                f"were {wanted}, and are {found}"
            )
        holds("the books are whole up to the cut")
