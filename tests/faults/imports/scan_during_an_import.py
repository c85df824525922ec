"""An import has stopped halfway. Every scan, audit, list and feed must be refused, whatever moment it reads.

--control lets the import finish, and they must all be answered.
"""

import json
import time

from halfway import ONE, import_and_kill, long_export, said
from lab import Lab
from steps import CONTROL, conclude, psql

with Lab(*ONE) as old, Lab(*ONE) as new:
    import_and_kill(new, long_export(old), finishes=CONTROL)
    moment = time.time_ns() - 100_000_000
    calls = [
        ("/v1/audits", {}),
        ("/v1/audits", {"at": str(moment)}),
        ("/v1/audits", {"group_by_depth": 1, "effective_through": "2026-12-31"}),
        ("/v1/accounts?prefix=a",),
        ("/v1/changes?limit=10",),
    ]
    answers = {str(call): ((answer := new.call(*call))[0] == 200, json.dumps(answer[1])) for call in calls}
    queries = "SELECT account, amount FROM entries LIMIT 1", "SELECT * FROM entries LIMIT 1"
    for query in (*queries, f"SET tallydb.as_of = '{moment}'; SELECT count(*) FROM accounts"):
        answers[query] = not (done := psql(new, query)).returncode, said(done)
    for words in ("audit",), ("audit", "--at", str(moment)), ("feed", "--once"), ("feed", "--once", "--salvage"):
        answers[" ".join(words)] = not (done := new.cli(*words)).returncode, said(done)
    conclude(
        (
            f"{what} gives {text[:100]}"
            for what, (is_answered, text) in answers.items()
            if is_answered != CONTROL or not (CONTROL or "an import into the books is unfinished" in text)
        ),
        f"all {len(answers)} reads were {'answered' if CONTROL else 'refused'}",
    )
