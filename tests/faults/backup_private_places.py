"""A place's name means other files to the nodes than to the command, or only the command has the key. The backup must
be whole where the command sees it, and restore from there. The case `directory` needs root."""

import json
import os
import subprocess
import sys
import tempfile

from lab import BINARY, Lab, broken, holds, transfer
from object_store import Store

SMALL = ["--nodes", "1", "--memory-mib", "256"]


class Overlay(dict[str, bytes]):
    """Shows the files of another store, and keeps its own writes to itself."""

    def __init__(self, lower: dict[str, bytes]) -> None:
        self.lower = lower

    def get(self, name: str) -> bytes | None:  # type: ignore[override]
        return super().get(name, self.lower.get(name))


def try_case(case: str, scratch: str) -> None:
    real, place, prefix = Store(), "s3://books/backups", []
    environment = dict(os.environ)
    private = Store()  # The nodes are given this one.
    if case == "overlay":
        private.files = Overlay(real.files)
    elif case == "no-key":
        os.environ.update(environment, AWS_ACCESS_KEY_ID="other")
    elif case == "directory":
        place, own = (tempfile.mkdtemp(dir=scratch) for _ in range(2))
        prefix = ["unshare", "--mount", "sh", "-c", f'mount --bind {own} {place} && exec "$@"', "sh"]

    with Lab(*SMALL) as source, Lab(*SMALL) as target:
        source.open([1, 2], allow_negative=True)
        source.ok("/v1/transfers", transfer("first", 1, 2, 5))
        for lab, words in (source, ["backup", "--to"]), (target, ["restore", "--from"]):
            line = [*prefix, BINARY, *words, place, "--json", "--dir", lab.dir]
            done = subprocess.run(line, env=environment, capture_output=True, text=True, timeout=200)
            if done.returncode:
                broken(f"{case}: {done.stderr[-300:]}")
            if lab is source and not (json.loads(done.stdout)["tasks_by_command"] and "cannot help" in done.stderr):
                broken(f"{case}: the command did not take the work over, or did not say so")
            private.files.clear()
        if target.ok("/v1/accounts/2")["balance"] != "5":
            broken(f"{case}: the restored balance is wrong")


with tempfile.TemporaryDirectory() as scratch:
    for case in sys.argv[1:]:
        try_case(case, scratch)
holds("every backup was whole where the command put it")
