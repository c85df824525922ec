"""`backup --follow` has saved some layers, and must outlast an outage.

    share      the one directory that has both the archive and the backups is unmounted for 8 s
    archive    the archive's is unmounted for 12 s, and the place fails for 2 s of those
    blackout   every node loses power for 50 s

--control has no archive, or for `blackout` no fault.
"""

import os
import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

from lab import BINARY, Lab, broken, holds, transfer, undecided, until
from steps import CONTROL

MODE = sys.argv[1]


@contextmanager
def away(path: str, leaving: Callable[[str], None] = os.mkdir) -> Iterator[None]:
    """By default it leaves an empty directory, as a mount point is."""
    os.rename(path, path + "-away")
    leaving(path)
    yield
    os.rename(path, path + "-bare")
    os.rename(path + "-away", path)


with tempfile.TemporaryDirectory() as top:
    archive, place, log = f"{top}/share/archive", f"{top}/share/backups", f"{top}/said"
    os.makedirs(archive)
    flags = [] if CONTROL else ["--archive", archive, "--archive-after", "2s"]
    with Lab("--nodes", 3, "--zones", 3, "--memory-mib", 256, *flags) as lab, open(log, "w") as said:
        lab.open([1, 2], allow_negative=True)
        lab.ok("/v1/transfers/batch", {"transfers": [transfer(f"t{n}", 1, 2, 1) for n in range(500)]})

        def is_archived() -> bool:
            if "lie in the archive" in lab.cli("backup", "--to", place, "--allow-empty-place").stdout:
                return True
            shutil.rmtree(place)
            time.sleep(2)
            return False

        if not CONTROL and not until(is_archived, 90):
            undecided("nothing was archived")
        follower = subprocess.Popen(
            [BINARY, "backup", "--dir", lab.dir, "--to", place, "--follow", "--every", "1s"], stdout=said, stderr=said
        )

        def saved() -> int:
            return Path(log).read_text().count("Saved")

        try:
            if not until(lambda: saved() >= 3, 30):
                undecided("no layers")
            if MODE == "share":
                with away(f"{top}/share"):
                    time.sleep(8)
            elif MODE == "archive":
                with away(archive):
                    with away(place, lambda path: open(path, "w").close()):
                        time.sleep(2)
                    time.sleep(10)
            elif not CONTROL:
                for id in (1, 2, 3):
                    lab.cli("lab power-off", id)
                time.sleep(50)
                for id in (1, 2, 3):
                    lab.cli("lab start", id)
            before = saved()
            until(lambda: saved() > before + 2 or follower.poll() is not None, 60)
            print(*[line[:250] for line in open(log) if "a layer on" not in line], sep="", end="")
            if follower.poll() is not None:
                broken(f"the follower ended with exit code {follower.poll()}")
            (holds if saved() > before + 2 else broken)(f"it has saved {saved() - before} layers since")
        finally:
            follower.kill()
