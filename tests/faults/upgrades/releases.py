"""Two releases on one rig. TALLYDB_NEXT is a build of the tree that tests/upgrade/next.sh makes."""

import contextlib
import os
import signal
from collections.abc import Iterator

import rig as rigs
from lab import BINARY as OLD
from lab import undecided, until

NEXT = os.path.abspath(
    os.environ.get("TALLYDB_NEXT") or undecided("set TALLYDB_NEXT to a build of what tests/upgrade/next.sh makes")
)


@contextlib.contextmanager
def release(binary: str) -> Iterator[None]:
    """Whatever a rig starts meanwhile is of this release."""
    rigs.BINARY = binary
    try:
        yield
    finally:
        rigs.BINARY = OLD


def roll(rig: rigs.Rig, binary: str) -> None:
    for node in rig.all:
        node.kill(signal.SIGTERM)
        with release(binary):
            node.start()
        if not rig.ready(60):
            undecided(f"node {node.id} is not ready")


def finalize(rig: rigs.Rig) -> None:
    with release(NEXT):
        if not until(lambda: rig.cli("upgrade", "finalize")[0] == 0, 30):
            undecided(f"not finalized: {rig.cli('upgrade', 'finalize')}")
