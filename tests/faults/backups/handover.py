"""A ledger is handed to a standby, and no saved payment may go missing on the way.

    manifest   The newest layer has lost its manifest. The promotion must wait until that is back.
    daily      The fenced source's daily full backup runs while the successor's first is under way, in the same place.
    elsewhere  The same, in a place that has no final backup. A restore must take the successor's.
    reads      The fenced source must answer an audit of the past by groups and date, and a look-up by reference.

--control loses no manifest, takes no daily backup, and raises no fence before the reads.
"""

import glob
import os
import subprocess

from lab import BINARY, Lab, broken, holds, transfer, undecided
from standbys import promote_after_disaster
from steps import CONTROL, PART, must

SIZE = "--nodes", 1, "--zones", 1, "--memory-mib", 256


def make_standby() -> None:
    must(source, "backup", "--to", place)
    words = [BINARY, "restore", "--follow", "--from", place, "--json", "--dir", standby.dir]
    with subprocess.Popen(words, stdout=subprocess.PIPE) as follower:
        try:
            if not next(iter(follower.stdout or []), None):
                undecided("the follower loaded nothing")
        finally:
            follower.kill()


def expect_both_payments(lab: Lab) -> None:
    if (balance := int(lab.ok("/v1/accounts/2")["balance"])) != 11:
        broken(f"the saved balance was 11, and it is now {balance}")


def manifest() -> None:
    make_standby()
    source.ok("/v1/transfers", transfer("second", 1, 2, 10))
    must(source, "backup", "--incremental", "--to", place)
    if not CONTROL:
        os.rename(lost := max(glob.glob(f"{place}/*/manifest.json")), aside)
        done = standby.cli("restore", "--promote")
        if done.returncode != 3 or "--at" not in done.stderr:
            broken(f"the promotion ended with {done.returncode}: {done.stderr}")
        os.rename(aside, lost)
    promote_after_disaster(standby)
    expect_both_payments(standby)


def daily() -> None:
    make_standby()
    must(source, "backup", "--final", "--to", place)
    must(standby, "restore", "--promote")
    standby.ok("/v1/transfers", transfer("second", 1, 2, 10))
    shared = place if PART == "daily" else f"{place}-elsewhere"
    must(standby, "backup", "--to", shared)
    successors = max(glob.glob(f"{shared}/*"))
    if not CONTROL:
        # The source can no more tell whose an unfinished backup is than see one that is set aside.
        os.rename(successors, aside)
        if (status := source.cli("backup", "--to", shared).returncode) != (3 if PART == "daily" else 0):
            broken(f"the fenced source's backup ended with {status}")
        os.rename(aside, successors)
    with Lab(*SIZE) as restored:
        done = restored.cli("restore", "--from", shared)
        if done.returncode:
            broken(f"the restore failed: {done.stderr}")
        expect_both_payments(restored)


def reads() -> None:
    audit = {"at": source.ok("/v1/clock")["latest"], "group_by_depth": 1, "effective_through": "2999-12-31"}
    questions = [("/v1/audits", audit), ("/v1/transfers?reference=known", None)]
    before = [source.ok(*question) for question in questions]
    if not CONTROL:
        must(source, "backup", "--final", "--to", place)
        if (answer := source.call("/v1/transfers?reference=unknown"))[0] != 410:
            broken(f"a reference that the successor may yet take was answered with {answer}")
    if (after := [source.call(*question)[1] for question in questions]) != before:
        broken(f"the answers were {before}, and are now {after}")


with Lab(*SIZE) as source, Lab(*SIZE) as standby:
    place, aside = f"{source.dir}/backups", f"{source.dir}/aside"
    source.open([1, 2], allow_negative=True)
    source.ok("/v1/transfers", transfer("first", 1, 2, 1, reference="known"))
    {"manifest": manifest, "daily": daily, "elsewhere": daily, "reads": reads}[PART]()
    holds("nothing is missing")
