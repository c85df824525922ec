"""Reads an archive with DuckDB and the guide's SQL. Arguments: its history folder, a node's SQL
port, and an audit of a past moment."""

import json
import re
import sys
from pathlib import Path

import duckdb
import psycopg

history, address, audit = sys.argv[1], sys.argv[2], json.loads(sys.argv[3])
guide = Path("docs/operators/archive.md").read_text()
views, totals, recovered = re.findall(r"```sql\n(.*?)```", guide, re.DOTALL)
files = duckdb.connect()
files.execute(views.replace("/mnt/archive/payments/history", history))
folder = Path(history).parent
if (folder / "ancestors.txt").exists():
    files.execute(recovered.replace("/mnt/archive/", f"{folder.parent}/").replace("payments-2", folder.name))

found = files.execute(totals.replace("1799000000000000000", audit["timestamp"])).fetchall()
assert {currency: str(total) for currency, _, total in found} == audit["totals"], (found, audit)
assert sum(accounts for _, accounts, _ in found) == int(audit["accounts"]), (found, audit)

documented = set(re.findall(r"`(\w+)`", guide))
for name, *_ in files.execute("DESCRIBE archive").fetchall():
    assert name in documented, f"the guide does not explain {name}"

with psycopg.connect(f"postgresql://auditor@{address}/tallydb") as tallydb:
    for query in [
        "SELECT account, payer, id, amount, balance, timestamp FROM entries",
        "SELECT payer, id, timestamp, status, reason, reference FROM transfers",
        "SELECT payer, id, metadata FROM transfers WHERE metadata <> ''",
        "SELECT account, sum(amount) FROM entries GROUP BY account",
    ]:
        ours, theirs = (sorted(it.execute(query).fetchall()) for it in (files, tallydb))
        assert ours and ours == theirs, (query, set(ours) ^ set(theirs))
    in_order = "SELECT account, id, balance FROM entries ORDER BY account, timestamp, position"
    assert files.execute(in_order).fetchall() == tallydb.execute(in_order).fetchall()
