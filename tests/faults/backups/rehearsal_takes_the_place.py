"""A rehearsal restores last night's backup, and its own scheduled backup goes to the same place. The real cluster has
paid since, and takes its next backup. A restore of that place must have the payment, name a moment before it,
or ask which history is wanted.

--control gives the rehearsal another place.
"""

import json
import re

from lab import Lab, broken, holds, transfer
from standbys import ONE, balance, last_line
from steps import CONTROL, must

with Lab(*ONE) as real, Lab(*ONE) as rehearsal, Lab(*ONE) as target:
    place = f"{real.dir}/backups"
    real.open([1, 2], allow_negative=True)
    real.ok("/v1/transfers", transfer("first", 1, 2, 1))
    must(real, "backup", "--to", place)
    paid = real.ok("/v1/transfers", second := transfer("second", 1, 2, 10))["timestamp"]

    must(rehearsal, "restore", "--from", place)
    rehearsal.ok("/v1/transfers", transfer("make-believe", 1, 2, 5000))
    rehearsal.cli("backup", "--to", f"{place}-2" if CONTROL else place)
    tonight = real.cli("backup", "--to", place)

    if (restored := target.cli("restore", "--json", "--from", place)).returncode == 3:
        named = [name for name in re.findall(r"\d{19}", restored.stderr) if name in tonight.stdout]
        if not named:
            broken(f"the refusal does not name the real cluster's backup: {last_line(restored)}")
        restored = target.cli("restore", "--json", "--from", place, "--at", named[0])
    after = json.loads(restored.stdout).get("send_again_after")
    if after and int(paid) > int(after):
        target.ok("/v1/transfers", second)
    if (found := balance(target)) != 11:
        broken(f"the real 11 is {found}, with no warning. The real cluster's backup got: {last_line(tonight)}")
    holds("the real books were restored")
