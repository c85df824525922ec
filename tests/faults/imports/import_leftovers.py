"""If `import` says that all is in, the books must agree with each line.

    nothing  a capture with no legs, which is the feed's form for one that moved nothing
    limit    an opening with no credit limit, of an account that an earlier import opened with one
    expiry   a hold's expiry is mended, and then mended back

--control gives the capture legs, or leaves the other file out.
"""

import json
import time
from typing import Any

from lab import Lab, broken, holds, transfer, undecided
from steps import CONTROL, PART

DAY = 86_400 * 10**9

with Lab("--nodes", 1, "--zones", 1, "--memory-mib", 256) as lab:

    def load(*lines: dict[str, Any], may_refuse: bool = False) -> None:
        with open(f"{lab.dir}/ledger.jsonl", "w") as file:
            file.writelines(json.dumps(line) + "\n" for line in lines)
        if (done := lab.cli("import", file.name)).returncode:
            (holds if may_refuse and not CONTROL else undecided)(f"refused: {done.stderr}")

    lab.open([1], allow_negative=True)
    lab.open([2])
    expiry = time.time_ns() + 14 * DAY
    hold = transfer("room", 1, 2, 400, kind="hold", expires_at=str(expiry)) | {"payer": "1"}
    if PART != "nothing":
        load(hold)
    if PART == "nothing":
        capture = transfer("bill", 1, 2, 7, kind="transfer", hold="room", final=True) | {"payer": "1"}
        load(hold, capture if CONTROL else {**capture, "legs": []}, may_refuse=True)
        what, wanted, found = "the amount moved", 7 * CONTROL, int(lab.ok("/v1/accounts/2")["balance"])
    elif PART == "limit":
        opening = {"kind": "account_opened", "account": "3"}
        if not CONTROL:
            load({**opening, "credit_limit": "500"})
        load(opening, may_refuse=True)
        what, wanted, found = "the credit limit", 0, int(lab.ok("/v1/accounts/3")["credit_limit"])
    else:
        if not CONTROL:
            load({**hold, "expires_at": str(expiry - 12 * DAY)})
        load(hold, may_refuse=True)
        left = int(lab.ok("/v1/accounts/1/holds/room")["expires_at"]) - time.time_ns()
        what, wanted, found = "the life in days", 14, round(left / DAY)
    (holds if found == wanted else broken)(f"by the line {what} is {wanted}, and in the books {found}")
