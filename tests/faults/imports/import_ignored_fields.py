"""`import` must honour or refuse each field of a line. The control puts the same fields where `feed` prints them."""

import json
import subprocess
from collections.abc import Iterator

from lab import BINARY, Lab, transfer, undecided
from steps import CONTROL, Json, conclude, funded_lab


def import_lines(lab: Lab, *lines: Json) -> subprocess.CompletedProcess[str]:
    text = "".join(json.dumps(line) + "\n" for line in lines)
    return subprocess.run(
        [BINARY, "import", "--dir", lab.dir, "-"], input=text, capture_output=True, text=True, timeout=120
    )


def currency(lab: Lab) -> Iterator[str]:
    line = {"kind": "transfer", **transfer("in-euros", 1, 300, 700)}
    for place in line["legs"] if CONTROL else [line]:
        place["currency"] = "EUR"
    done = import_lines(lab, line)
    balance = lab.ok("/v1/accounts/300")["balance"]
    if balance != "0":
        yield f"a line in EUR exits with {done.returncode}, and pays {balance} in USD"


def chargeback(lab: Lab) -> Iterator[str]:
    lab.ok("/v1/transfers", transfer("sale", 100, 200, 500))
    original = {"reverses": {"payer": "100", "id": "sale"}}
    placed = {"kind": "hold", "payer": "200", **transfer("dispute", 200, 100, 500)}
    placed["expires_at"] = str(int(lab.ok("/v1/accounts/1")["timestamp"]) + 7 * 86400 * 10**9)
    captured = {"kind": "transfer", "payer": "200", "hold": "dispute", **transfer("lost", 200, 100, 500, **original)}
    done = import_lines(lab, {**placed, **(original if CONTROL else {})}, captured)
    if done.returncode not in (0, 2):
        undecided(done.stderr)
    lab.call("/v1/transfers", transfer("refund", 200, 100, 500, **original))
    back = int(lab.ok("/v1/accounts/100")["balance"])
    if back > 500:
        yield f"after {done.stdout.strip()!r}, reversals of a sale of 500 have paid back {back}"


with funded_lab({100: 500, 200: 5000, 300: 0}) as lab:
    conclude([*currency(lab), *chargeback(lab)], "each field was honoured, or its line was refused")
