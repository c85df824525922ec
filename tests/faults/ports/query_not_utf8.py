"""A name, a reference and a tag are "caf" and U+FFFD. A query for "caf" and the byte E9, which is not UTF-8, must not
find them.

--control asks for the same letter in UTF-8.
"""

from lab import Lab, broken, holds, transfer
from steps import CONTROL

STORED, ASKED = "caf\ufffd", "caf%C3%A9" if CONTROL else "caf%E9"

with Lab("--nodes", 1, "--zones", 1, "--memory-mib", 256) as lab:
    lab.open([1, 2], allow_negative=True)
    lab.ok("/v1/accounts", {"name": STORED})
    lab.ok("/v1/transfers", transfer("t", 1, 2, 1, reference=STORED, tags=[STORED]))
    queries = "accounts?name", "accounts?prefix", "transfers?reference", "transfers?tag"
    wrong = [
        query
        for query in queries
        if (answer := lab.call(f"/v1/{query}={ASKED}"))[0] == 200 and STORED in str(answer[1])
    ]
    if wrong:
        broken(f"other bytes were found by {wrong}")
    holds("nothing was found")
