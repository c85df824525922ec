"""A Commit whose transfer has committed with other writes must be `duplicate`.

The second Commit has no writes, or with --control, another write.
"""

from lab import Lab, broken, holds, undecided
from steps import CONTROL, encoded_transfer, fields_of, unary
from wire import Connection, field

with Lab("--nodes", "1", "--memory-mib", "256") as lab:
    lab.open([1, 2], allow_negative=True)
    link, paying = Connection(lab), field(6, encoded_transfer(b"order"))
    paid, other = (field(5, field(1, b"order") + field(2, value)) for value in (b"paid", b"other"))
    first = fields_of(unary(link, "Keys/Commit", paid + paying))
    second = fields_of(unary(link, "Keys/Commit", (other if CONTROL else b"") + paying))
    if not first or not second or first[1] != b"committed":
        undecided(f"the answers were {first} and {second}")
    if second[1] != b"duplicate":
        broken(f"another commit with the same transfer is {second[1]!r}")
    holds("it is a duplicate")
