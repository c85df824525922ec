"""Once a revocation has succeeded, the node that was asked must refuse the token, also if the call's deadline was near.

With --control, the calls have no deadline.
"""

import contextlib

from lab import Lab, transfer, undecided
from steps import CONTROL, conclude, funded_lab
from wire import Connection, field


def revoke(lab: Lab, node: int, name: str, deadline_ms: int) -> bool:
    with contextlib.closing(Connection(lab, node)) as link:
        if not CONTROL:
            link.headers.append(("grpc-timeout", f"{deadline_ms}m"))
        stream = link.open("Tokens/RevokeToken")
        link.send(stream, field(1, name.encode()), end=True)
        while stream not in link.ended and not link.closed:
            link.pump(0.001)
        return bool(link.data[stream])


with funded_lab({2: 0}, "--secure", "--memory-mib", "256", "--zone-rtt", "40ms") as lab:
    lab.ok("/v1/admin/lease", {"range": lab.ok("/v1/ranges")["ranges"][0]["id"], "to": 1})
    revoked, paid, deadline_ms = 0, 0, 400
    for n in range(30):
        token = lab.ok("/v1/admin/tokens", {"name": f"till{n}", "role": "app"})["token"]
        lab.ok("/v1/clock", node=2, role=token)
        if not revoke(lab, 2, f"till{n}", deadline_ms):
            deadline_ms += 20
            continue
        revoked, deadline_ms = revoked + 1, deadline_ms - 20
        paid += lab.call("/v1/transfers", transfer(f"t{n}", 1, 2, 5), node=2, role=token)[0] == 200
    if not revoked:
        undecided("no revocation succeeded")
    conclude([f"{paid} of {revoked} revoked tokens then paid"] if paid else [], f"{revoked} tokens were refused")
