"""Exit codes must be those of `tallydb --help` and docs/developers/digest.md.

wrong_exit_codes.py digest|token [--control]
"""

import json
import os
import subprocess
from collections.abc import Iterator

from lab import BINARY, Lab
from steps import CONTROL, PART, conclude, funded_lab


def run(*words: str, input: bytearray | None = None) -> tuple[int, str]:
    env = {name: value for name, value in os.environ.items() if not name.startswith("TALLYDB_")}
    done = subprocess.run([BINARY, *words], input=input, capture_output=True, env=env, timeout=60)
    return done.returncode, done.stderr.decode().strip()


def digest(lab: Lab) -> Iterator[str]:
    """One bit of the saved feed is flipped: a byte's highest, or in the control its lowest."""
    audit = json.loads(lab.cli("audit", "--digest", "--json").stdout)
    lines = bytearray(lab.cli("feed", "--through", audit["timestamp"]).stdout.encode())
    lines[lines.index(b"USD")] ^= 0x01 if CONTROL else 0x80
    code, said = run("digest", "--expect", audit["digest"], input=lines)
    if code != 3:
        yield f"a changed line gives {code}: {said}"


def token(lab: Lab) -> Iterator[str]:
    """The token is missing, or in the control wrong."""
    flags = ["--address", lab.node(1)["grpc"], "--ca", lab.info["ca"]] + ["--token", "wrong"] * CONTROL
    code, said = run("balance", "100", *flags)
    if code not in (2, 6):
        yield f"a missing token gives {code}: {said}"


with funded_lab({100: 5}, "--secure") as lab:
    conclude({"digest": digest, "token": token}[PART](lab), "the exit code is the documented one")
