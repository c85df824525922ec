"""Yesterday's settlement is posted today, with yesterday's date. Today's statement, oldest first, must still be
answered.

It is asked for in region B, 12 ms from the leaseholders. Nothing fails, and no history is split.
--control asks for it newest first.
"""

import sys

from far_statements import day, judge, regions
from lab import transfer

settlement = [transfer(f"settled-{number}", 1, 2, 1, effective_at=day(1)) for number in range(4000)]
with regions([*settlement, transfer("today", 1, 2, 7)]) as lab:
    judge(lab, 3, {"effective_after": day(1), "order": "newest" if "--control" in sys.argv else "oldest"}, ["today"])
