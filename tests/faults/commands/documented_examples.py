"""What docs/developers tells its reader to do must work. Mending either the page or the program will do.

documented_examples.py sql|pages|commands [--control]
"""

import re
import subprocess
from collections.abc import Iterator

from lab import BINARY, Lab, transfer, undecided
from steps import CONTROL, PART, conclude, document, funded_lab, psql


def sql(lab: Lab) -> Iterator[str]:
    """The control joins with ON."""
    lab.ok("/v1/holds", transfer("room", 100, 1, 5, expires_in_ms=3_600_000))
    example = re.search(r"`(SELECT [^`]*JOIN hold_legs[^`]*)`", document("docs/developers/sql.md"))
    if not example:
        undecided("sql.md no longer has the example")
    query = example[1].replace("USING (payer, id)", "ON l.payer = h.payer AND l.id = h.id") if CONTROL else example[1]
    done = psql(lab, query)
    if done.returncode:
        yield f"{query}: {done.stderr.strip()}"


def pages(lab: Lab) -> Iterator[str]:
    """The control takes the timestamp from the page's first account."""
    lab.ok("/v1/accounts", {"name": "wallet/a"})
    first = lab.ok("/v1/accounts?prefix=wallet/")
    if "the first page's `timestamp`" in document("docs/developers/names.md") and "timestamp" not in (
        first["accounts"][0] if CONTROL else first
    ):
        yield f"a page has no `timestamp`, but only {sorted(first)}"


def commands(_: Lab) -> Iterator[str]:
    """It searches all the commands' help. The control looks for what they can do."""

    def help_of(*words: str) -> str:
        text = subprocess.run([BINARY, *words, "--help"], capture_output=True, text=True, timeout=30).stdout
        below = re.findall(r"(?m)^  ([a-z][a-z-]*) ", text.partition("Commands:")[2].partition("\n\n")[0])
        return text + "".join(
            help_of(*words, word)
            for word in below
            if word not in ("help", "lab", "start", "init", "bench", "recover", "backup", "restore")
        )

    wanted = (
        {"date a transfer": "--effective-at"}
        if CONTROL
        else {
            "close a period": r"(?i)clos\w* .*(period|day)|period.* clos",
            "read by business date": "--effective-through",
            "list or audit by prefix": "--prefix",
        }
    )
    text = help_of()
    lacking = [what for what, sign in wanted.items() if not re.search(sign, text)]
    if lacking and "The command line can do all that HTTP can" in document("docs/developers/http.md"):
        yield "no command can " + ", or ".join(lacking)


with funded_lab({100: 50}) as lab:
    conclude({"sql": sql, "pages": pages, "commands": commands}[PART](lab), "it works as the page says")
