"""`tallydb feed` must not let a payer's text steer a terminal, and must keep the digested bytes in a pipe.

JSON leaves DEL, the controls from U+0080 and the overrides of direction as they are. With --control the text is plain.
"""

import contextlib
import json
import os
import pty
import subprocess

from lab import BINARY, broken, holds, transfer, undecided
from steps import CONTROL, funded_lab

STEERING = "\x7f\x9b\u202e"
TEXT = "plain" if CONTROL else f"x{STEERING}2K"

with funded_lab({2: 0}) as lab:
    lab.ok("/v1/transfers", transfer("order", 1, 2, 5, reference=TEXT))
    audit = lab.ok("/v1/audits", {"digest": True})
    feed = [BINARY, "feed", "--dir", lab.dir, "--through", audit["timestamp"]]
    screen, terminal = pty.openpty()
    shown = b""
    with subprocess.Popen(feed, stdout=terminal) as command:
        os.close(terminal)
        with contextlib.suppress(OSError):  # That is how a terminal ends.
            while more := os.read(screen, 4096):
                shown += more
    if command.returncode:
        undecided(f"the feed exited with {command.returncode}")
    piped = subprocess.run(feed, capture_output=True, check=True).stdout

if raw := set(STEERING) & set(shown.decode()):
    broken(f"the terminal was sent {sorted(raw)!a}")
if list(map(json.loads, shown.splitlines())) != list(map(json.loads, piped.splitlines())):
    broken("the terminal was shown other changes than a pipe")
if subprocess.run([BINARY, "digest", "--expect", audit["digest"]], input=piped, check=False).returncode:
    broken("the piped feed does not have the audit's digest")
holds("the terminal was sent only text")
