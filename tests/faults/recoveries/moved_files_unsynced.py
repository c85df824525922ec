"""A stopped cluster is moved by copying its files, as the runbook says, and acknowledges a payment. Then its power is
cut, before the kernel has written the copies back. All that was acknowledged must be there. It needs root.

With --control, the operator runs `sync` after copying, which the runbook does not ask for.
"""

import json
import signal
from pathlib import Path

import recovery
from lab import broken, holds, transfer, undecided, until
from rig import Rig, Volume, sh
from steps import CONTROL


def move(rig: Rig) -> None:
    for node in rig.all:
        node.kill(signal.SIGTERM)
    for node in rig.all:
        node.volume = Volume(rig, f"new{node.id}")
        sh("cp", "-a", node.data, node.volume.path)
        node.data = node.settings["data_dir"] = f"{node.volume.path}/node"
        if CONTROL:
            sh("sync", "--file-system", node.data)
    plan, inspections = f"{rig.dir}/plan.json", [f"{rig.dir}/{node.id}.json" for node in rig.all]
    for node, inspection in zip(rig.all, inspections, strict=True):
        recovery.step(rig, "recover", "inspect", "--config", node.file, "--data-dir", node.data, "--out", inspection)
    rig.settings["cluster"] = json.loads(recovery.step(rig, "recover", "plan", "--json", "--out", plan, *inspections))[
        "cluster"
    ]
    for node in rig.all:
        recovery.step(rig, "recover", "apply", "--config", node.file, "--data-dir", node.data, "--plan", plan)
    for node in rig.all:
        node.start()
    if not until(lambda: rig.cli("recover", "verify")[0] == 0, 60) or not rig.ready(60):
        undecided("the moved cluster did not open")


with Rig(3, mib=512) as rig:
    rig.found()
    rig.ok("/v1/accounts/batch", {"accounts": [{"id": 1, "allow_negative": True}, {"id": 2}]})
    rig.ok("/v1/transfers", transfer("before", 1, 2, 100))
    rig.ok("/v1/admin/split", {"account": 2})  # A split has the engines flush soon.
    if not until(lambda: all(any(Path(node.data).rglob("*.sst")) for node in rig.all), 60):
        undecided("no table was written")
    move(rig)
    rig.ok("/v1/transfers", transfer("after", 1, 2, 11))
    rig.cut(rig.all)
    files = [it for node in rig.all for it in Path(node.data).rglob("*") if it.suffix in (".sst", ".segment")]
    print(
        "tables and logs that are now empty:",
        [str(it.relative_to(rig.dir)) for it in files if not it.stat().st_size],
        "of",
        len(files),
    )
    for node in rig.all:
        node.start()
    if not rig.ready(30):
        broken(f"the cluster does not come back: {[node.log.strip().splitlines()[-1][-260:] for node in rig.all]}")
    balance = int(rig.ok("/v1/accounts/2")["balance"])
    (holds if balance == 111 else broken)(f"the payee has {balance} of 111")
