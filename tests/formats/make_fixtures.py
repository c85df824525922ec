#!/usr/bin/env python3
"""Makes the fixtures of one stored format, with the release that writes it. See README.md.

tests/formats/make_fixtures.py TALLYDB OUT [NAME...]

TALLYDB_OLD names a binary of 0.1.0.
"""

import itertools
import json
import os
import shutil
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable
from pathlib import Path

from bodies import transfer
from books import LOAD_ACCOUNTS, Books
from lab import Lab, wait_until

Stage = Callable[[Lab], Books]


def filled(lab: Lab, *flags: str) -> Books:
    lab.found(*flags)
    books = Books(lab)
    books.fill()
    return books


def alone(lab: Lab) -> Books:
    """One node, stopped gracefully."""
    return filled(lab, "--nodes", "1")


def secure(lab: Lab) -> Books:
    """Three nodes with tokens, one of which is withdrawn, and two tenants, stopped gracefully."""
    books = filled(lab, "--nodes", "3", "--secure")
    books.make_tokens()
    return books


def killed(lab: Lab) -> Books:
    """Five nodes, killed under a load of transfers across ranges. Zones are far apart, so many are undecided."""
    books = filled(lab, "--zone-rtt", "40ms")
    numbers, is_over = itertools.count(), threading.Event()

    def keep_paying() -> None:
        while not is_over.is_set():
            number = next(numbers)
            payer, payee = (LOAD_ACCOUNTS[(number + step) % len(LOAD_ACCOUNTS)] for step in (0, 1))
            books.try_transfer(transfer(f"load-{number}", {payer: -number - 1, payee: number + 1}))

    clients = [threading.Thread(target=keep_paying) for _ in range(24)]
    for client in clients:
        client.start()
        time.sleep(0.007)
    time.sleep(0.8)
    is_over.set()
    lab.kill()
    for client in clients:
        client.join()
    return books


def merging(lab: Lab) -> Books:
    """Five nodes, killed while several merges are under way, each at another step."""
    books = filled(lab)
    starts = [5, 25, 45, 65, 85, 105, 205, 305, 405, 505, 605, 705]
    for start in starts:
        for account in (start, start + 10):
            lab.ask("POST", "/v1/admin/split", {"account": account})
    lab.run("lab", "up", "--zone-rtt", "120ms")
    ranges = [lab.ask("GET", f"/v1/ranges?account={start}")[1]["ranges"][0]["id"] for start in starts]
    time.sleep(5)
    merges, replicas = [], lab.metric("tallydb_replicas")[0]
    for range_id in ranges:
        merges.append(lab.spawn("range", "merge", str(range_id)))
        time.sleep(0.08)
    while min(lab.metric("tallydb_replicas")) > replicas - 3:
        time.sleep(0.01)
    lab.kill()
    for merge in merges:
        merge.kill()
        merge.wait()
    lab.edit(zone_rtt="2ms")
    return books


def write_everywhere(books: Books) -> None:
    """A late write to every range lets survivors show that they have all of the users' keys."""
    time.sleep(4)
    books.write("/v1/transfers", transfer("everywhere", dict(zip(LOAD_ACCOUNTS, (-3, 1, 1, 1), strict=True))))
    time.sleep(1)


def recovered(lab: Lab) -> Books:
    """Five nodes that lost three disks and were recovered from the other two, killed soon afterwards."""
    books = filled(lab)
    write_everywhere(books)
    lab.kill(1, 2, 3)
    lab.run("lab", "recover", "--lost", "1,2,3")
    books.write("/v1/transfers", transfer("after the recovery", {1: -3, 300: 3}))
    lab.kill()
    return books


def revived(lab: Lab) -> Books:
    """Five nodes of 0.1.0 that lost three disks and went on from the other two, and were then upgraded and killed."""
    release, lab.tallydb = lab.tallydb, Path(os.environ["TALLYDB_OLD"])
    lab.found()
    books = Books(lab)
    books.fill_as_format_9()
    # One id, under two payers, which debits account 120 twice.
    books.write("/v1/transfers", transfer("pooled", {4: -1, 120: -10, 300: 11}))
    write_everywhere(books)
    lab.kill(1, 2, 3)
    for node in (1, 2, 3):
        shutil.rmtree(lab.dir / f"data/node{node}")
        lab.run("lab", "start", str(node))
    time.sleep(10)
    lab.kill(1)
    lab.edit(flags=["--trust-disk"])
    lab.run("lab", "start", "1")
    lab.edit(flags=[])
    wait_until(lambda: lab.succeeds("range", "verify"))
    books.write("/v1/transfers", transfer("after the revival", {1: -3, 300: 3}))
    lab.run("lab", "down")
    lab.tallydb = release
    lab.run("lab", "up")
    # This is answered once the upgrade's scan has ended.
    lab.ask("GET", "/v1/accounts/20?effective_through=2069-12-31")
    books.fill_features()
    lab.kill()
    return books


def archived(lab: Lab) -> Books:
    """Three nodes whose history is in an archive, and has left their disks. They are killed while they archive more."""
    books = filled(lab, "--nodes", "3", "--archive-after", "2s")
    wait_until(books.is_evicted)
    books.write("/v1/transfers", transfer("not yet archived", {1: -3, 300: 3}))
    time.sleep(2)
    lab.kill()
    return books


def backups(lab: Lab) -> Books:
    """A full backup, and a layer on it."""
    lab.found("--nodes", "1")
    books, place = Books(lab), str(lab.dir / "backups")
    books.fill(midway=lambda: lab.run("backup", "--to", place))
    lab.run("backup", "--to", place, "--incremental")
    return books


def archived_backup(lab: Lab) -> Books:
    """A backup that names the files of an archive."""
    books = filled(lab, "--nodes", "1", "--archive-after", "2s")
    wait_until(books.is_evicted)
    books.write("/v1/transfers", transfer("not yet archived", {1: -3, 300: 3}))
    summary = lab.run("backup", "--json", "--to", str(lab.dir / "backups"), "--archive", str(lab.dir / "archive"))
    assert int(json.loads(summary)["archived_items"]) > 0, summary
    return books


def standby(lab: Lab) -> Books:
    """Three nodes that have followed a source's first backup and are killed, beside that source's final backup."""
    lab.found("--nodes", "3")
    source, place = Lab(lab.tallydb, lab.dir.with_name("source")), str(lab.dir / "backups")

    def follow() -> None:
        source.run("backup", "--to", place)
        follower = lab.spawn("restore", "--from", place, "--follow", "--json")
        assert follower.stdout and "lag_seconds" in follower.stdout.readline()
        follower.terminate()
        follower.wait()

    try:
        source.found("--nodes", "1")
        books = Books(source)
        books.fill(midway=follow)
        source.run("backup", "--to", place, "--final")
    finally:
        source.run("lab", "down")
    books.lab = lab
    lab.kill()
    return books


def promoted(lab: Lab) -> Books:
    """That standby once it has been promoted, and has paid."""
    books = standby(lab)
    lab.run("lab", "up")
    promote(lab)
    shutil.rmtree(lab.dir / "backups")
    books.write("/v1/transfers", transfer("after the switch", {1: -3, 300: 3}))
    lab.kill()
    return books


def promote(lab: Lab) -> None:
    lab.run("restore", "--from", str(lab.dir / "backups"), "--promote")


BACKUPS: list[Stage] = [backups, archived_backup]
STANDBYS: list[Stage] = [standby, promoted]
STAGES: list[Stage] = [alone, secure, killed, merging, recovered, revived, archived, *BACKUPS, *STANDBYS]


def make(stage: Stage, tallydb: Path, out: Path) -> None:
    """Stages a lab and copies its files. Then it starts the lab again, to store the release's own answers."""
    with tempfile.TemporaryDirectory() as work:
        lab, fixture = Lab(tallydb, Path(work) / "lab"), Path(work) / "fixture"
        try:
            books = stage(lab)
            stopped_at = lab.now()
            lab.run("lab", "down")
            parts = ["backups", "archive"] + ([] if stage in BACKUPS else ["lab.json", "data"])
            fixture.mkdir()
            subprocess.run(
                ["cp", "-a", *(it for it in parts if (lab.dir / it).exists()), fixture], cwd=lab.dir, check=True
            )
            lab.run("lab", "up")
            if stage is standby:
                promote(lab)
            answers = {"stopped_at": stopped_at, "exchanges": books.answers(stopped_at, stage in BACKUPS + STANDBYS)}
        finally:
            lab.run("lab", "down")
        (fixture / "answers.json").write_text(json.dumps(answers, indent=1))
        archive = out / f"{stage.__name__.replace('_', '-')}.tar.xz"
        pack = ["tar", "--sparse", "--owner=0", "--group=0", "--numeric-owner", "--use-compress-program=xz -9"]
        subprocess.run([*pack, "--create", "--file", archive, "--directory", fixture, "."], check=True)
        print(f"{archive}: {archive.stat().st_size} bytes")


def main(tallydb: str, out: str, *names: str) -> None:
    for stage in STAGES:
        if not names or stage.__name__ in names:
            make(stage, Path(tallydb).resolve(), Path(out).resolve())


if __name__ == "__main__":
    main(*sys.argv[1:])
