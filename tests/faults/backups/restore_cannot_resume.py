"""A restore is killed once it has closed the ranges. The old cluster's follower adds a layer. The same command must go
on.

--control stops the follower before the restore.
"""

import subprocess
import time

from lab import BINARY, Lab, broken, holds, transfer, undecided
from steps import CONTROL

ONE_NODE = "--nodes", 1, "--zones", 1, "--memory-mib", 256

with Lab(*ONE_NODE) as old, Lab(*ONE_NODE) as new:
    old.open([1, 2], allow_negative=True)
    old.ok("/v1/transfers", transfer("kept", 1, 2, 5))
    place = f"{old.dir}/backups"
    follower = subprocess.Popen(
        [BINARY, "backup", "--dir", old.dir, "--to", place, "--follow", "--every", "1s"], stdout=subprocess.PIPE
    )
    try:
        assert follower.stdout
        follower.stdout.readline()
        if CONTROL:
            follower.terminate()
            follower.wait()
        restore = subprocess.Popen(
            [BINARY, "restore", "--dir", new.dir, "--from", place], stderr=subprocess.PIPE, text=True
        )
        assert restore.stderr
        was_loading = any(line.startswith("loading") for line in restore.stderr)
        restore.kill()
        if not was_loading or restore.wait() == 0:
            undecided("the restore was not interrupted")
        time.sleep(3)
        again = new.cli("restore", "--from", place)
        if again.returncode:
            print(
                "with --at that moment, it exits with",
                new.cli("restore", "--from", place, "--at", again.stderr.split()[-1]).returncode,
            )
            broken(f"the same command exits with {again.returncode}: {again.stderr.splitlines()[-1]}")
        holds("the same command finished the restore")
    finally:
        follower.kill()
