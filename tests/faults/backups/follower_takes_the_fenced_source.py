"""After a planned switch, the fenced source's daily full backup lands in a new place while its successor's first is
under way there. A standby of that place must open with the successor's saved payment.

--control takes no backup of the fenced source.
"""

import glob
import os

from lab import Lab, broken, holds, transfer
from standbys import load_once, promote_after_disaster
from steps import CONTROL, must

SIZE = "--nodes", 1, "--zones", 1, "--memory-mib", 256

with Lab(*SIZE) as source, Lab(*SIZE) as successor, Lab(*SIZE) as standby:
    first_place, place, aside = (f"{source.dir}/{name}" for name in ("first", "second", "aside"))
    source.open([1, 2], allow_negative=True)
    source.ok("/v1/transfers", transfer("first", 1, 2, 1))
    must(source, "backup", "--final", "--to", first_place)
    must(successor, "restore", "--from", first_place)
    successor.ok("/v1/transfers", transfer("second", 1, 2, 10))
    must(successor, "backup", "--to", place)
    if not CONTROL:
        # The source can no more tell whose an unfinished backup is than see one that is set aside.
        os.rename(successors := max(glob.glob(f"{place}/*")), aside)
        must(source, "backup", "--to", place)
        os.rename(aside, successors)

    load_once(standby, place)
    promote_after_disaster(standby)
    if (balance := int(standby.ok("/v1/accounts/2")["balance"])) != 11:
        broken(f"the saved balance was 11, and the standby opened with {balance}")
    holds("nothing is missing")
