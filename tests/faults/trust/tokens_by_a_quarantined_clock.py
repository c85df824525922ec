"""One node's time sources are a day wrong, so the node quarantines its clock. Tokens must not go by that clock.

    expired   The clock is behind. A token that has expired must not pay through that node.
    ahead     The clock is ahead. A token with 12 hours left must pay through that node,
              and a new one must get its own term.
    rotated   The clock is behind, and `tallydb token rotate --overlap 1h` has that node's address first. It must be
              refused, or else both tokens must work on the other nodes.

With --control the clock is sound.
"""

import os
import subprocess
import time

from lab import BINARY, Lab, transfer, undecided, until
from steps import CONTROL, PART, conclude, must

with Lab("--secure", "--nodes", 3, "--zones", 3, "--memory-mib", 256) as lab:
    lab.open([1], allow_negative=True), lab.open([2])
    life = 10_000 if PART == "expired" else 12 * 3_600_000
    token, made = (
        lab.ok("/v1/admin/tokens", {"name": "till", "role": "app", "expires_in_ms": life})["token"],
        time.monotonic(),
    )
    if not CONTROL:
        must(lab, "lab clock", "--node", 3, "--skew=1day" if PART == "ahead" else "--skew=-1day")
        if not until(lambda: "quarantined" in str(lab.call("/readyz", node=3)[1]), 30):
            undecided(f"no quarantine: {lab.call('/readyz', node=3)}")
    if not until(lambda: lab.call("/v1/transfers", transfer("first", 1, 2, 1))[0] == 200, 30):
        undecided("the other nodes do not serve")

    faults = []
    if PART == "expired":
        time.sleep(max(0, made + 20 - time.monotonic()))
        if (status := lab.call("/v1/accounts/1", role=token, node=1)[0]) != 401:
            undecided(f"a sound node answers {status}")
        for _ in range(3):
            status, reply = lab.call("/v1/transfers", transfer("late", 1, 2, 500), role=token, node=3)
            if status == 200:
                faults = [f"10 s after its end, node 1 refuses the token, but node 3 {reply['status']} its transfer"]
        conclude(faults, f"node 3 answers {status}")

    if PART == "ahead":
        if not until(lambda: lab.call("/v1/transfers", transfer("early", 1, 2, 500), role=token, node=3)[0] == 200, 20):
            faults.append("node 3 refuses a token that has 12 hours left")
        status, brief = lab.call("/v1/admin/tokens", {"name": "brief", "role": "app", "expires_in_ms": 1000}, node=3)
        if status // 100 == 2 and int(brief["expires_at"]) > time.time_ns() + 3600 * 10**9:
            faults.append("a token that node 3 made for a second lasts for over an hour")
        conclude(faults, f"node 3 takes the token, and answers {status} to the order for another")

    addresses = ",".join(lab.node(id)["grpc"] for id in (3, 1, 2))
    env = {
        **os.environ,
        "TALLYDB_ADDRESS": addresses,
        "TALLYDB_CA": lab.info["ca"],
        "TALLYDB_TOKEN": lab.info["tokens"]["admin"],
    }
    done = subprocess.run(
        [BINARY, "token", "rotate", "till", "--overlap", "1h"], capture_output=True, text=True, env=env, timeout=100
    )
    tokens = {"old": token, **({} if done.returncode else {"new": done.stdout.strip()})}
    time.sleep(3)
    for age, it in tokens.items():
        if all(lab.call("/v1/accounts/1", role=it, node=node)[0] == 401 for node in (1, 2)):
            faults.append(f"3 s into the overlap (exit {done.returncode}), the sound nodes refuse the {age} token")
    conclude(faults, f"the rotation exited with {done.returncode}, and {' and '.join(tokens)} work")
