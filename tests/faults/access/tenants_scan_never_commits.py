"""A tenant must be able to commit with the `scanned` range that its Scan was given.

A scan of all keys is narrowed to the tenant's own. With --control it names the prefix.
"""

from lab import Lab, broken, holds, undecided
from steps import CONTROL, fields_of, unary
from wire import Connection, field

PREFIX = b"tenant/1000/"


with Lab("--nodes", "1", "--memory-mib", "256", "--secure") as lab:
    token = lab.ok("/v1/admin/tokens", {"id": "shop", "name": "shop", "role": "app", "accounts": "1000-1999"})["token"]
    link = Connection(lab, role=token)
    own = field(1, field(1, PREFIX) + field(2, PREFIX[:-1] + b"0"))
    page = fields_of(unary(link, "Keys/Scan", own if CONTROL else b"")) or undecided("the scan was refused")
    write = field(1, PREFIX + b"order") + field(2, b"open")
    done = fields_of(
        unary(link, "Keys/Commit", field(1, b"first") + field(2, page[1]) + field(4, page[3]) + field(5, write))
    )
    if not done or done[1] != b"committed":
        broken(f"the scan was served and gave the range {page[3]!r}, but a commit that lists it is refused")
    holds("the commit was taken")
