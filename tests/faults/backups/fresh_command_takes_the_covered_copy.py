"""Backups are copied to a share, which is mounted over their folder and gets later ones. The share is then unmounted.
A new `backup` command must not report a layer as saved on the copy that the share had covered.

--control deletes the local copy before the share is mounted. A rename stands for each mount.
"""

import os
import shutil
import tempfile

from lab import Lab, broken, holds, transfer
from standbys import ONE, first_payment
from steps import CONTROL, must

with tempfile.TemporaryDirectory() as top, Lab(*ONE) as source:
    point, covered, share = (f"{top}/{name}" for name in ("mnt", "covered", "share"))
    place = f"{point}/books"
    first_payment(source)
    must(source, "backup", "--to", place)
    shutil.copytree(point, covered)
    if CONTROL:
        shutil.rmtree(f"{covered}/books")
    must(source, "backup", "--incremental", "--to", place)
    os.rename(point, share)
    os.rename(covered, point)
    source.ok("/v1/transfers", transfer("second", 1, 2, 10))
    if source.cli("backup", "--incremental", "--to", place).returncode == 0:
        broken("a layer is reported as saved, and the share lacks it")
    holds("the command refused the place")
