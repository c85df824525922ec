"""An auditor's token has as many SQL sessions as a node takes, and is revoked. The manual says that this ends them.

With --control its holder closes them itself. With `expires`, the token runs out instead.
"""

import time

from lab import Lab, undecided
from sql_session import Session
from steps import CONTROL, PART, conclude

with Lab("--secure", "--nodes", 1, "--memory-mib", 256) as lab:
    life = {"expires_in_ms": 40_000} if PART == "expires" else {}
    token, made = lab.ok("/v1/admin/tokens", {"name": "leaked", "role": "auditor", **life})["token"], time.monotonic()
    sessions: list[Session] = []
    port = (lab.node(1)["pg"], lab.info["ca"])
    while len(sessions) < 300 and not (session := Session(*port, token)).error:
        sessions.append(session)
    if not sessions:
        undecided(f"no session: {session.error}")
    if life:
        time.sleep(max(0, made + 40 - time.monotonic()))
    else:
        lab.ok("/v1/admin/tokens/revoke", {"name": "leaked"})
    if CONTROL:
        for session in sessions:
            session.close()
    time.sleep(15)

    faults = []
    if error := Session(*port, lab.info["tokens"]["auditor"]).error:
        faults.append(f"15 s later another auditor cannot log in: {error}")
    query = "SELECT count(*) FROM generate_series(1, 100000)"
    if alive := sum(it.ask(b"Q", query) is None for it in sessions):
        faults.append(f"{alive} of the ended token's {len(sessions)} sessions still run queries")
    conclude(faults, f"the token's {len(sessions)} sessions have ended")
