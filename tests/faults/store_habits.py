"""Backups, restores and the archive work on stores that are flaky, go down, lock their objects, delete nothing or
are slow. The arguments name the habits to try."""

import json
import os
import sys
import time

from lab import Lab, broken, holds, transfer, until
from object_store import Store

SMALL = ["--nodes", "1", "--memory-mib", "256"]
OUTAGE_SECONDS = {"outage": 15, "long-outage": 150}


def try_habit(habit: str) -> None:
    store = Store()
    store.flaky = 0.2 if habit == "flaky" else 0
    store.locked = habit == "locked"
    store.deletes = habit != "no-deletes"
    store.upload_seconds = 32 if habit == "slow" else 0
    if habit == "own-endpoint":
        os.environ["AWS_ENDPOINT_URL_S3"] = os.environ.pop("AWS_ENDPOINT_URL")

    def run(lab: Lab, *words: str) -> None:
        store.down_until = time.monotonic() + OUTAGE_SECONDS.get(habit, 0)
        done = lab.cli(*words, "--json")
        if done.returncode or not json.loads(done.stdout)["items"]:
            broken(f"{habit}: {words[0]} said {done.stderr[-300:]}")

    with Lab(*SMALL, "--archive", "s3://books/archive", "--archive-after", "1s") as source, Lab(*SMALL) as target:
        source.open([1, 2], allow_negative=True)
        source.ok("/v1/transfers", transfer("first", 1, 2, 5))
        run(source, "backup", "--self-contained", "--to", "s3://books/backups")
        run(target, "restore", "--from", "s3://books/backups")
        if target.ok("/v1/accounts/2")["balance"] != "5":
            broken(f"{habit}: the restored balance is wrong")

        # A range begins its next file only once the last is published.
        first = until(lambda: store.names("/history/"), 90)
        source.ok("/v1/transfers", transfer("second", 1, 2, 5))
        if not until(lambda: len(store.names("/history/")) > max(len(first), 1), 90):
            broken(f"{habit}: the archive is stuck")


for habit in sys.argv[1:]:
    try_habit(habit)
holds("each habit was borne")
