"""A cluster has archived 32 MB of history, and its backup names the archive. A restore into a cluster with an archive
must not need room on the node for that history.

--control has no such history.
"""

import json
import os
import shutil
from concurrent.futures import ThreadPoolExecutor

from lab import Lab, broken, holds, transfer, undecided, until
from steps import CONTROL, must

FLAGS = "--nodes", 1, "--memory-mib", 256, "--archive-after", "4s"


def is_archived(lab: Lab) -> bool:
    shutil.rmtree(place := f"{lab.dir}/backups", ignore_errors=True)
    done = lab.cli("backup", "--json", "--to", place, "--allow-empty-place", "--archive", f"{lab.dir}/archive")
    saved = {} if done.returncode else json.loads(done.stdout)
    return bool(saved) and int(saved["items"]) - int(saved["archived_items"]) < 100


def is_large(lab: Lab) -> bool:
    status, answer = lab.call("/v1/nodes")
    return status == 200 and int(answer["nodes"][0]["bytes"]) >= 8 << 20


with Lab(*FLAGS) as old, Lab(*FLAGS) as new, ThreadPoolExecutor() as pool:
    old.open([1, 2], allow_negative=True)
    for batch in range(0 if CONTROL else 40):
        transfers = [transfer(f"{batch}-{number}", 1, 2, 1, metadata=os.urandom(2000).hex()) for number in range(200)]
        old.ok("/v1/transfers/batch", {"transfers": transfers})
    if not until(lambda: is_archived(old), 120):
        undecided("the history was not archived")
    restore = pool.submit(must, new, "restore", "--from", f"{old.dir}/backups", "--old-archive", f"{old.dir}/archive")
    was_large = until(lambda: is_large(new) or restore.done(), 300) and is_large(new)
    restore.result()
    if was_large or until(lambda: is_large(new), 3):
        broken("the restore put the archived history back on the node")
    holds("the history stayed in the archive")
