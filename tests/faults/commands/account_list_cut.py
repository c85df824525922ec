"""`account list` must list every account, or say that it has not. The control has fewer than a page."""

import re

from lab import Lab, undecided
from steps import CONTROL, conclude, funded_lab


def listing(lab: Lab) -> tuple[int, list[str]]:
    """How many accounts it shows, and its other lines without their digits."""
    done = lab.cli("account list")
    if done.returncode:
        undecided(done.stderr)
    lines = (done.stdout + done.stderr).splitlines()
    rows = [line for line in lines if re.match(r"\s*\d+\s+-?\d+\s", line)]
    return len(rows), re.findall(r"[A-Za-z]+", " ".join(line for line in lines if line not in rows))


with funded_lab({100: 5}) as lab:
    _, when_whole = listing(lab)
    more = 10 if CONTROL else 70
    lab.open(range(200, 200 + more))
    shown, words = listing(lab)
    is_silent = shown < 2 + more and words == when_whole
    conclude(
        [f"it shows {shown} of {2 + more} accounts, just as it shows a whole list"] * is_silent,
        "the list is whole, or says that it is not",
    )
