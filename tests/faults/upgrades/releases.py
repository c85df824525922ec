"""Two releases on one rig."""

import contextlib
import signal
from collections.abc import Iterator

import rig as rigs
from lab import undecided, until


@contextlib.contextmanager
def release(binary: str) -> Iterator[None]:
    """Whatever a rig starts meanwhile is of this release."""
    before, rigs.BINARY = rigs.BINARY, binary
    try:
        yield
    finally:
        rigs.BINARY = before


def roll(rig: rigs.Rig, binary: str) -> None:
    for node in rig.all:
        node.kill(signal.SIGTERM)
        with release(binary):
            node.start()
        if not rig.ready(60):
            undecided(f"node {node.id} is not ready")


def finalize(rig: rigs.Rig, binary: str) -> None:
    with release(binary):
        if not until(lambda: rig.cli("upgrade", "finalize")[0] == 0, 30):
            undecided(f"not finalized: {rig.cli('upgrade', 'finalize')}")
