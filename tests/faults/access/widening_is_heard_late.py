"""A tenant is widened over an account that has paid a reference. Just after the new token has been made, the old one
pays that reference too, through another node. Within a span, a reference must pay once.

With --control the old token waits 5 s.
"""

import time

from lab import Lab, transfer
from steps import CONTROL, conclude


def token(name: str, span: str) -> str:
    return str(lab.ok("/v1/admin/tokens", {"id": name, "name": name, "role": "app", "accounts": span})["token"])


twice: list[int] = []
with Lab("--nodes", 3, "--zones", 3, "--memory-mib", 256, "--secure") as lab:
    for first in range(1000, 4000 if CONTROL else 13000, 1000):
        old, reference = token(f"old{first}", f"{first}-{first + 499}"), f"invoice-{first}"
        lab.open([first, first + 1, first + 600], allow_negative=True)
        lab.ok("/v1/transfers", transfer("warm", first, first + 1, 1), role=old, node=2)
        lab.ok("/v1/transfers", transfer("one", first + 600, first + 1, 5, reference=reference))
        token(f"new{first}", f"{first}-{first + 999}")
        time.sleep(5 if CONTROL else 0)
        again = transfer("two", first, first + 1, 5, reference=reference)
        if lab.call("/v1/transfers", again, role=old, node=2)[0] == 200:
            twice.append(first)
conclude([f"a reference was paid twice in the spans from {twice}"] if twice else [], "each reference was paid once")
