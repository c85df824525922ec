"""A node has its log on a volume of its own, as docs/operators/full-disk.md allows. Its engine's FORMAT files are
damaged, so it sets its store aside and starts empty. Is the new log on the log's volume? It needs root.

The operator then deletes `damaged-1`, as docs/operators/failing-disk.md says, and later the machine reboots, which
mounts the volume where fstab says. The node must not count as a lost disk then: nothing has failed since.

    set_aside_takes_the_volume.py log | engine

With --control the store is all on one volume.
"""

import glob
import os
import signal
import subprocess
import time

from lab import broken, holds, undecided, until
from own_volume import last_words, mount_at
from rig import Books, Rig, sh
from steps import CONTROL, PART

with Rig(3, memory_mib=128) as rig:
    rig.found()
    books, node = Books(rig), rig[3]
    node.kill(signal.SIGTERM)
    path = f"{node.data}/store/{PART}"
    if not CONTROL:
        mount_at(rig, node, PART)
    node.start()
    if not rig.ready(60):
        undecided(f"the node does not run so: {last_words(node)}")
    node.kill(signal.SIGTERM)
    for mark in glob.glob(f"{node.data}/store/engine/**/FORMAT*", recursive=True):
        with open(mark, "w") as file:
            file.write("damaged")
    node.start()
    if not until(lambda: "set a corrupt store aside" in node.log, 60) or not rig.ready(60):
        undecided(f"the store was not set aside: {last_words(node)}")
    problems = []
    if not CONTROL and not os.path.ismount(path):
        problems.append(f"the new {PART} is on the data directory's volume, and no line of the node's says so")
    aside = f"{node.data}/damaged-1"
    if (deleted := subprocess.run(["rm", "-rf", aside], capture_output=True, text=True)).returncode:
        problems.append(deleted.stderr.strip().replace(rig.dir, ""))

    books.start()
    time.sleep(3)
    books.stop()
    node.kill(signal.SIGTERM)
    node.power_off()
    if os.path.ismount(f"{aside}/{PART}"):
        sh("umount", f"{aside}/{PART}")
        sh("mount", "-o", "loop", f"{rig.images}/n3-{PART}.img", path)
    seen = len(node.log)
    node.start()
    if not rig.ready(60):
        problems.append(f"after a reboot the node is not ready: {last_words(node)}")
    problems += [f"after a reboot: {it[-200:]}" for it in node.log[seen:].splitlines() if " is missing" in it][:1]
    if os.environ.get("SHOW"):
        print(node.log[seen:])
    if wrong := books.wrong():
        problems.append(f"{wrong} balances are wrong")
    broken("; ".join(problems)) if problems else holds("the store stayed where it was put")
