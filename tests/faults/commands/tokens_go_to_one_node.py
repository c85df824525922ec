"""`tallydb token revoke` is given the address of a sound node just as node 1 has been decommissioned.

--control  Node 6, in the same zone, is decommissioned instead.
"""

import os
import subprocess

from lab import BINARY, Lab, broken, holds, undecided, until
from steps import CONTROL

LEAVER, SOUND = 6 if CONTROL else 1, 4

with Lab("--nodes", "6", "--memory-mib", "128", "--secure") as lab:
    lab.ok("/v1/admin/tokens", {"name": "stolen", "role": "app"}, node=SOUND)
    settings = {
        "TALLYDB_ADDRESS": lab.node(SOUND)["grpc"],
        "TALLYDB_CA": lab.info["ca"],
        "TALLYDB_TOKEN": lab.info["tokens"]["admin"],
    }
    lab.ok("/v1/admin/decommission", {"node": LEAVER}, node=SOUND)
    if not until(lambda: "decommissioned" in str(lab.call("/readyz", node=LEAVER)), 60):
        undecided("the node did not leave")
    done = subprocess.run(
        [BINARY, "token", "revoke", "stolen"],
        env={**os.environ, **settings},
        capture_output=True,
        text=True,
        timeout=60,
    )
    if done.returncode:
        print("the sound node lists", [it["name"] for it in lab.ok("/v1/admin/tokens", node=SOUND)["tokens"]])
        broken(f"exit code {done.returncode}, though the cluster serves: {done.stderr.strip()}")
    holds("the token was revoked")
