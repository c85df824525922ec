"""A lab on a small volume that can be filled, and `tallydb feed --to` with its log elsewhere. It needs root."""

import contextlib
import os
import subprocess
from collections.abc import Callable, Iterator

from lab import BINARY, Lab, transfer, undecided, until
from rig import Rig, fill
from sinks import SECRET, Receiver


class SmallLab(Lab):
    volume: str
    rig: Rig


@contextlib.contextmanager
def small_volume_lab() -> Iterator[SmallLab]:
    with Rig(0, mib=0) as rig:
        lab = SmallLab("--nodes", 3, "--zones", 3, "--memory-mib", 256)
        os.rmdir(lab.dir)
        lab.volume, lab.rig = rig.memory("shared", "400m"), rig
        lab.dir = f"{lab.volume}/lab"
        with lab:
            lab.open([1, 2, 3], allow_negative=True)
            yield lab


def fill_disks(lab: SmallLab) -> None:
    fill(lab.volume)
    if not until(lambda: lab.call("/v1/transfers", transfer(os.urandom(8).hex(), 1, 3, 1))[0] == 429, 30):
        undecided("no transfer was refused")


def deliver(lab: SmallLab, shop: Receiver, *flags: str) -> tuple[subprocess.Popen[bytes], Callable[[], str]]:
    """The process, which the rig ends, and a function that gives its last line."""
    path = f"{lab.rig.dir}/feed-{os.urandom(4).hex()}.log"
    command = [BINARY, "feed", "--dir", lab.dir, "--to", shop.url, "--name", "shop", *flags]
    with open(path, "w") as log:
        process = subprocess.Popen(
            command, env=os.environ | {"TALLYDB_WEBHOOK_SECRET": SECRET, "NO_PROXY": "*"}, stdout=log, stderr=log
        )
    lab.rig.processes.append(process)
    return process, lambda: (open(path).read().splitlines() or [""])[-1]
