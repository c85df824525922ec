"""`recover verify` must end, or name the damage, if the only survivor has a bad page.

Two of three disks are lost, and one bit of an old record is flipped on the third. --control flips none.
"""

import contextlib
import glob
import os
import shutil
import subprocess

from lab import Lab, broken, holds, transfer, undecided, until
from steps import CONTROL

MARK = "history of account 100"

with Lab("--nodes", 3, "--zones", 3, "--memory-mib", 512) as lab:
    engine = f"{lab.dir}/data/node3/store/engine"
    lab.open([1, 100], allow_negative=True)
    lab.ok("/v1/admin/split", {"account": 100})
    for n in range(20):
        lab.ok("/v1/transfers", transfer(f"t{n:02}", 100, 1, 1, metadata=(MARK if n == 10 else "") + "." * 3000))
    lab.ok("/v1/admin/split", {"account": 900})  # A split has the engines flush soon.

    def having(pattern: str, *texts: bytes) -> dict[str, int]:
        found = {}
        for path in glob.glob(pattern):
            with contextlib.suppress(FileNotFoundError), open(path, "rb") as file:
                contents = file.read()
                if all(text in contents for text in texts):
                    found[path] = contents.find(texts[0])
        return found

    def pages() -> dict[str, int]:
        return having(f"{engine}/*.sst", MARK.encode(), b"nameblocks")

    def manifests() -> dict[str, int]:
        return having(f"{engine}/spare/*.sst.copy", b"namedefault")

    if not until(
        lambda: any(os.path.basename(it) > os.path.basename(page) for page in pages() for it in manifests()), 60
    ):
        undecided("the history was not flushed")
    for node in (1, 2, 3):
        lab.cli("lab kill", node)
    shutil.rmtree(f"{engine}/spare")
    for path, place in ({} if CONTROL else pages()).items():
        with open(path, "r+b") as file:
            file.seek(place)
            file.write(b"i")  # It was "h".
    with contextlib.suppress(subprocess.TimeoutExpired):
        lab.cli("lab recover", "--lost", "1,2", timeout=40)
    verdict = lab.cli("recover verify", timeout=70)
    said = (verdict.stdout + verdict.stderr).strip()
    print(f"verify exits with {verdict.returncode}: {said[-500:]}")
    status = lab.cli("status")
    print("status names the damage:", "damage" in status.stdout + status.stderr)
    if not all(map(lab.alive, (1, 2, 3))):
        undecided("a node is down")

if verdict.returncode == 4 and "damage" not in said:
    broken("with every node up, verify still asks to be tried again after 40 s, and does not name the damage")
holds("verify ended, or named the damage")
