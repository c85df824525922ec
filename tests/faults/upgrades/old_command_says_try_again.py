"""After `upgrade finalize`, an old command must be refused for good. Exit code 4 tells scripts to try again.

The newer release is a build of what tests/upgrade/next.sh makes.
With --control the cluster is upgraded, and not finalized.
"""

import sys

from lab import broken, holds, undecided
from releases import finalize, roll
from rig import Rig
from steps import old_binary

NEXT = old_binary("next", "TALLYDB_NEXT")

with Rig(3, fs=None, memory_mib=256) as rig:
    rig.found()
    rig.ok("/v1/accounts", {"id": 1})
    roll(rig, NEXT)
    if "--control" not in sys.argv:
        finalize(rig, NEXT)
    commands = (
        ("balance", 1),
        ("status",),
        ("audit",),
        ("backup", "--to", f"{rig.dir}/place"),
        ("recover", "verify"),
        ("feed", "--once"),
    )
    answers = {words[0]: rig.cli(*words) for words in commands}
    for name, (code, text) in answers.items():
        print(name, code, text[-120:].replace("\n", " "))
    if again := [name for name, (code, text) in answers.items() if code == 4 and "too old" in text]:
        broken(
            f'{len(again)} of {len(commands)} old commands exit with 4, which means "try again": {answers[again[0]][1]}'
        )
    if any(code == 4 for code, _ in answers.values()):
        undecided("the cluster did not serve")
    holds("no old command is told to try again")
