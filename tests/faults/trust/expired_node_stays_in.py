"""A node's certificate expires while it is connected, and busy. It must then be out, and `status` must say why.

With --control the certificate lasts, and the node must stay in.
"""

import ssl
import time

from lab import transfer, undecided, until
from secure_rig import SecureRig, call
from steps import CONTROL, conclude

LIFE_S = 20

with SecureRig(3) as rig:
    rig.found()
    rig.ok("/v1/accounts", {"id": 1, "allow_negative": True}), rig.ok("/v1/accounts", {"id": 2})
    rig.issue(3, "old", lifetime="1year" if CONTROL else f"{LIFE_S}s")
    ends = time.monotonic() + LIFE_S
    if not until(lambda: "took new certificates" in rig[3].log, LIFE_S / 2):
        undecided("the certificate was not taken")
    # Its peers must have seen that certificate, and not only the one before.
    rig[3].kill(15), rig[3].start()
    careless, ids = ssl._create_unverified_context(), iter(range(10**6))

    def pays(node: int) -> bool:
        return call(rig[node], careless, rig.token, "/v1/transfers", transfer(f"t{next(ids)}", 1, 2, 1))[0] == 200

    if not until(lambda: pays(3), ends - time.monotonic()):
        undecided("the node did not come back in time")
    while time.monotonic() < ends + 2:
        pays(3)
        time.sleep(0.2)

    faults = []
    if not until(lambda: pays(1), 30):
        faults.append("the other nodes do not serve")
    if any(pays(3) for _ in range(2)) != CONTROL:
        faults.append("the node is out" if CONTROL else "the node commits transfers after its certificate has expired")
    if not CONTROL and not until(lambda: "certificate has expired" in str(rig.cli("status", via=[rig[1]])), 30):
        faults.append("`status` does not say that a certificate has expired")
    rig.issue(3, "old")
    if not until(lambda: pays(3), 60):
        faults.append("a renewal does not bring the node back")
    conclude(faults, "the node was in for just as long as it had a valid certificate")
