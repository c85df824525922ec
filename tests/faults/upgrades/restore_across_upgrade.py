"""A restore by the last release is interrupted, and the cluster is upgraded. The same command must go on.

TALLYDB_PREVIOUS names the binary of 05fafd51. --control begins the restore with this release.
"""

import os
import signal
import subprocess

import recovery
import rig as rigs
from lab import BINARY, broken, holds, transfer, undecided
from steps import CONTROL, old_binary

rigs.BINARY = BINARY if CONTROL else old_binary("05fafd51", "TALLYDB_PREVIOUS")
with rigs.Rig(1, fs=None, memory_mib=256) as rig:
    rig.found()
    rig.ok("/v1/accounts/batch", {"accounts": [{"id": 1, "allow_negative": True}, {"id": 2}]})
    rig.ok("/v1/transfers", transfer("kept", 1, 2, 5))
    recovery.step(rig, "backup", "--to", place := f"{rig.dir}/backups")
    rig[1].power_off()
    rig[1].empty()
    del rig.settings["cluster"]
    rig.found()
    command = [rigs.BINARY, "restore", "--address", rig[1].grpc, "--from", place]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as restore:
        was_loading = any(line.startswith("loading") for line in restore.stderr or ())
        restore.kill()
    if not was_loading or restore.returncode == 0:
        undecided("the restore was not interrupted")
    rig[1].kill(signal.SIGTERM)
    rigs.BINARY = BINARY
    rig[1].start()
    rig.ready(8)
    status, said = rig.cli("restore", "--from", place)
    if status:
        print(
            "with --at, it exits with",
            rig.cli("restore", "--from", place, "--at", max(filter(str.isdigit, os.listdir(place)))),
        )
        broken(f"the same command exits with {status}: {said}")
    holds("the same command finished the restore")
