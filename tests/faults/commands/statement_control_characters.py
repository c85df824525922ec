"""A payer's text must not be able to redraw the terminal on which a statement is read. The control sends plain text."""

import re
import subprocess

from lab import BINARY, transfer, undecided
from steps import CONTROL, conclude, funded_lab

with funded_lab({100: 1, 200: 0}) as lab:
    # Back to the start of the line, erase it, and print another entry.
    reference = ("" if CONTROL else "\r\x1b[2K") + " 2027-01-04T09:30:00.000000000Z  100    pay  90000   90000"
    status, answer = lab.call("/v1/transfers", transfer("pay", 100, 200, 1, reference=reference))
    done = subprocess.run([BINARY, "statement", "--dir", lab.dir, "200", "--details"], capture_output=True, timeout=60)
    if status not in (200, 400) or done.returncode:
        undecided(f"{answer} {done.stderr!r}")
    raw = [line for line in done.stdout.split(b"\n") if re.search(rb"[\r\x1b]", line)]
    conclude([f"the statement has {line!r}" for line in raw], "the statement has no control characters")
