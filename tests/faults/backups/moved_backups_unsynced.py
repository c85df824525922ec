"""Backups are copied to a new volume, a layer is saved on top of them there, and the volume's power is cut.

That layer must restore. With --control the copy is synced first. It needs root.
"""

import os

from lab import broken, holds
from recovery import step
from rig import Books, Rig, Volume, sh
from steps import CONTROL

with Rig(1) as rig:
    rig.found()
    books, shelf = Books(rig, ranges=1), Volume(rig, "shelf")
    old, new = f"{rig.dir}/backups", f"{shelf.path}/backups"
    for flags in [], ["--incremental"]:
        books.send([books.new() for _ in range(100)])
        step(rig, "backup", "--to", old, *flags)
    sh("cp", "-a", old, new)
    if CONTROL:
        sh("sync", "--file-system", new)
    books.send([books.new() for _ in range(100)])
    books.wrong()  # Settles what is in doubt.
    step(rig, "backup", "--to", new, "--incremental")
    rig.cut(rig.all, also=[shelf])

    rig[1].empty()
    del rig.settings["cluster"]
    rig.found()
    status, said = rig.cli("restore", "--from", new)
    if status:
        broken(f"a backup that was reported as saved does not restore: {said[-200:]}")
    if books.wrong():
        broken("balances are wrong")
    holds(f"all {len(os.listdir(new))} backups survived the cut")
