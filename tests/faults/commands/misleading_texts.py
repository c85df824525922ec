"""What a command says must be true.

misleading_texts.py amount|opening|void [--control]
"""

import re
from collections.abc import Iterator

from lab import Lab, transfer
from steps import CONTROL, PART, conclude, funded_lab


def amount(lab: Lab) -> Iterator[str]:
    """The control asks for too little, and not for too much."""
    lab.ok("/v1/holds", transfer("dinner", 100, 200, 60, expires_in_ms=3_600_000))
    said = lab.cli("hold capture", 100, "dinner", "--amount", 0 if CONTROL else 69).stderr.strip()
    if "-60" in said:
        yield said


def opening(lab: Lab) -> Iterator[str]:
    """The control's statement ends after the account was opened."""
    opened = int(lab.ok("/v1/accounts", {"id": 300})["timestamp"])
    said = lab.cli("statement", 300, "--through", opened + (1 if CONTROL else -1)).stderr.strip()
    if said == lab.cli("statement", 999).stderr.strip().replace("999", "300"):
        yield f"of an account that is open, it says {said!r}"


def void(lab: Lab) -> Iterator[str]:
    """The control captures nothing before the void."""
    lab.ok("/v1/holds", transfer("order", 100, 200, 90, expires_in_ms=3_600_000))
    if not CONTROL:
        lab.ok("/v1/accounts/100/holds/order/capture", {"id": "parcel", "amount": 20, "final": False})
    lab.ok("/v1/accounts/100/holds/order/void", {})
    shown = re.search(r"(?s)voided at \S+(.*?)\s-20\s", lab.cli("hold show", 100, "order").stdout)
    if shown and not re.search(r"(?i)captur|moved|taken|paid", shown[1]):
        yield "the void gave back 70, and under it stands a table of 20 with no label"


with funded_lab({100: 100, 200: 0}) as lab:
    conclude({"amount": amount, "opening": opening, "void": void}[PART](lab), "the text is true")
