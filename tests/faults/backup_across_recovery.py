"""A backup is under way while three disks are lost, and the cluster goes on from survivors that lack an acknowledged
transfer. It must fail, since it is no longer of the moment that it names. A new backup must succeed.
"""
import glob

from recovery import go_on_without
from rig import *


def full_pipe():
    """A backup that reports to this waits at its first line, when it has picked its moment."""
    read, write = os.pipe()
    os.set_blocking(write, False)
    try:
        while True:
            os.write(write, b" ")
    except BlockingIOError:
        os.set_blocking(write, True)
    return read, write


with Rig(fs=None) as rig:
    rig.found()
    rig.ok("/v1/accounts/batch", {"accounts": [{"id": 1, "allow_negative": True}, {"id": 2}]})
    time.sleep(3)
    rig[4].kill(), rig[5].kill()
    rig.ok("/v1/transfers", transfer("lost", 1, 2, 500))

    place, (read, write) = f"{rig.dir}/backup", full_pipe()
    backup = subprocess.Popen([BINARY, "backup", "--to", place, "--address", rig[1].grpc], stdout=write, stderr=write)
    os.close(write)
    try:
        if not until(lambda: glob.glob(f"{place}/*/claim-*"), 60):
            undecided("the backup picked no moment")
        go_on_without(rig, lost=(1, 2, 3))
        said = os.fdopen(read).read().strip()
        if backup.wait() == 0 or glob.glob(f"{place}/*/manifest.json"):
            broken(f"the backup lacks a transfer from before it began: {said}")
    finally:
        backup.kill()
    if "was replaced, restored or recovered" not in said:
        undecided(said)
    status, said = rig.cli("backup", "--to", place)
    if status:
        broken(f"the recovered cluster cannot be backed up: {said}")
    holds("the backup failed, and a new one succeeded")
