"""A node's certificate is renewed with a wrong `--host`, so that it lacks the host that the node advertises. The
node must keep the old files, or else `status` must fail, as it does for a certificate that has expired. With
`restarted`, the node starts on those files.

With --control the host is right.
"""

import os
import subprocess
import time

from lab import broken, holds, undecided, until
from rig import free_port
from secure_rig import SecureRig, tallydb
from steps import CONTROL, PART

with SecureRig(3) as rig:
    node = rig[1]
    node.settings["pg_listen"] = f"127.0.0.1:{free_port()}"
    rig.found()
    if not until(lambda: rig.cli("status")[0] == 0, 30):
        undecided("the cluster is not well")
    made = f"{rig.dir}/renewed"
    tallydb(
        "cert",
        "node",
        "--id",
        1,
        "--ca",
        f"{rig.dir}/old",
        "--host",
        "127.0.0.1" if CONTROL else "db2.example.com",
        "--out",
        made,
    )
    os.symlink(made, f"{made}.link")
    os.rename(f"{made}.link", rig.certs(1))
    if PART == "restarted":
        node.kill(15), node.start()
    time.sleep(10)

    status, reply = node.call("/readyz")
    if status:
        holds("clients can still connect")
    # This client does not check the host's name. The SQL process does, when it calls its own node.
    url = f"postgresql://auditor@{node.settings['pg_listen']}/tallydb?sslmode=require"
    sql = subprocess.run(
        ["psql", "-XAtq", url, "-c", "SELECT 1"],
        capture_output=True,
        text=True,
        env={**os.environ, "PGPASSWORD": rig.token},
    )
    if until(lambda: rig.cli("status", via=[rig[2], rig[3]])[0] == 0, 10):
        broken(f"no client can connect, SQL {'fails' if sql.returncode else 'works'}, and `status` passes")
    if not until(lambda: "certificate is not for 127.0.0.1" in rig.cli("status", via=[rig[2], rig[3]])[1], 30):
        broken("`status` fails, but does not say why")
    holds("`status` fails, and says why")
