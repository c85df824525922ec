"""Each file opens an account, and then has a line that no cluster could take. Nothing may be imported.

--control makes such mistakes in plain transfers.
"""

import time

from carrying import load, opening, payment
from lab import broken, holds, undecided
from steps import CONTROL, Json, small_lab

NEXT_WEEK = str(time.time_ns() + 7 * 86_400 * 10**9)
BAD = {
    "a capture's date of 20261231": payment("h", 1, 2, 5, payer="1", hold="h", effective_at=20261231),
    "a capture's timestamp in ms": payment("h", 1, 2, 5, payer="1", hold="h", timestamp=1798000000000),
    "an opening's negative limit": opening(3, credit_limit="-5"),
    "an opening's long metadata": opening(3, metadata="x" * 20_000),
    "a negative limit": {"kind": "credit_limit_set", "account": "2", "id": "l", "credit_limit": "-5"},
    "metadata with NUL": {"kind": "metadata_set", "account": "2", "id": "m", "metadata": "a\0"},
    "a forced hold": payment("f", 1, 2, 5, kind="hold", payer="1", expires_at=NEXT_WEEK, force=True),
}
BAD_TRANSFERS = {
    "a date of 20261231": payment("t", 1, 2, 5, effective_at=20261231),
    "a timestamp in ms": payment("t", 1, 2, 5, timestamp=1798000000000),
    "long metadata": payment("t", 1, 2, 5, metadata="x" * 20_000),
}


def about(line: Json, hold: str) -> Json:
    return line | {"id": hold, "hold": hold} if "hold" in line else line


with small_lab() as lab:
    hold = payment("h", 1, 2, 5, kind="hold", payer="1", expires_at=NEXT_WEEK)
    if load(lab, [opening(1, allow_negative=True), opening(2)]):
        undecided("the import failed")
    partial = []
    for account, (name, line) in enumerate((BAD_TRANSFERS if CONTROL else BAD).items(), 100):
        lines = [opening(account), hold | {"id": f"h{account}"}, about(line, f"h{account}")]
        if load(lab, lines) and lab.call(f"/v1/accounts/{account}")[0] == 200:
            partial.append(name)
    if partial:
        broken(f"part of the file was imported in spite of {'; '.join(partial)}")
    holds("no file with a malformed line changed anything")
