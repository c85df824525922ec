"""PostgreSQL's manual advises `SERIALIZABLE READ ONLY DEFERRABLE` for reports. Is it taken, or refused with 0A000?

With --control the word DEFERRABLE is left out.
"""

import subprocess

from lab import Lab, broken, holds
from steps import CONTROL

begin = "BEGIN ISOLATION LEVEL SERIALIZABLE READ ONLY" + ("" if CONTROL else " DEFERRABLE")
with Lab("--nodes", 1, "--zones", 1, "--memory-mib", 256) as lab:
    url = f"postgresql://auditor@{lab.node(1)['pg']}/tallydb"
    steps = [word for it in (begin, "SHOW tallydb.snapshot", "SHOW tallydb.snapshot", "COMMIT") for word in ("-c", it)]
    done = subprocess.run(
        ["psql", "-XAtq", "-v", "VERBOSITY=verbose", url, *steps], capture_output=True, text=True, timeout=100
    )
if "0A000" in done.stderr:
    holds(f"it was refused: {done.stderr.strip()}")
if done.stderr or len(set(done.stdout.split())) != 1:
    broken(f"{' '.join(done.stderr.split())[:120]}; the script went on with {len(set(done.stdout.split()))} snapshots")
holds("the block had one snapshot")
