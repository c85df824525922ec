"""A rotation reaches a node that is cut off, and its caller gives up with no hang-up getting through. As the manual
says, it repeats that id at another node, and rotates under a new one if the answer is `id_conflict`. The token that it
then holds must go on working when the first node is back.

With `pause` the node is paused instead, with the request in its socket. With --control the first rotation is answered,
and the answer thrown away.
"""

import http.client
import json
import signal
import ssl
import time

from lab import Lab, undecided
from steps import CONTROL, PART, conclude, must

ROTATE = "/v1/admin/tokens/rotate"

with Lab("--secure", "--nodes", 3, "--zones", 3, "--memory-mib", 256) as lab:
    lab.open([1])
    lab.ok("/v1/admin/tokens", {"name": "till", "role": "app"})
    stalled = next(id for id in (3, 2) if id != lab.ok("/v1/ranges")["ranges"][0].get("leader"))
    headers = {"Authorization": "Bearer " + lab.info["tokens"]["admin"], "Content-Type": "application/json"}
    context = ssl.create_default_context(cafile=lab.info["ca"])
    link = http.client.HTTPSConnection(lab.node(stalled)["http"], timeout=10, context=context)
    link.request("GET", "/v1/admin/tokens", headers=headers)
    link.getresponse().read()

    if PART == "pause" and not CONTROL:
        lab.signal(signal.SIGSTOP, stalled)
    elif not CONTROL:
        must(lab, "lab partition", stalled)
    first = {"name": "till", "id": "first", "overlap_ms": 0}
    link.request("POST", ROTATE, json.dumps(first), headers)
    if CONTROL:
        link.getresponse().read()
    time.sleep(12 if PART == "pause" else 2)

    for _ in range(30):
        status, made = lab.call(ROTATE, first, node=1)
        if 0 < status < 500:
            break
        time.sleep(0.5)
    if made.get("code") == "id_conflict":
        made = lab.ok(ROTATE, {**first, "id": "second"})
    if "token" not in made:
        undecided(f"no token: {made}")
    lab.signal(signal.SIGCONT, stalled)
    must(lab, "lab heal")
    time.sleep(4)
    status, _ = lab.call("/v1/accounts/1", role=made["token"], node=1)
    conclude(["the late rotation ended the token in use"] if status == 401 else [], "the token in use works on")
