"""History is archived while nodes fail and ranges split and merge. Does DuckDB find each entry and outcome in exactly one
file, as the statements have it, and does no file ever change?

With --control there are no faults, but a file is doubled, removed and changed in turn. Each must be noticed.
"""
from upsets import *

use_sql_tools()
import hashlib
from collections import Counter

import duckdb

# --control gains proof that the check can fail; there is nothing to measure. It is off because it
# plants the error. Use it after changing the check. No journal entry covers it.
IS_CONTROL = sys.argv[1:] == ["--control"]
ACCOUNTS = list(range(1, 21))

with Lab("--memory-mib", "512", "--archive-after", "2s") as lab:
    files = lambda: sorted(Path(lab.dir).glob("archive/*/history/*/*.parquet"))
    digests, changed = {}, set()

    def watch():
        for path in sorted({*files(), *digests}):
            digest = path.exists() and hashlib.sha256(path.read_bytes()).digest()
            if digests.setdefault(path, digest) != digest:
                changed.add(path.name)
        time.sleep(0.5)

    def archived(columns, condition):
        query = f"SELECT {columns} FROM read_parquet(?, union_by_name = true) WHERE part = 'history' AND {condition}"
        return Counter(duckdb.execute(query, [list(map(str, files()))]).fetchall())

    def archived_entries():
        return archived("account, timestamp, payer, id, amount, balance", "account IS NOT NULL AND amount <> 0")

    def differences():
        outcomes = archived("timestamp, payer, id", "kind = 'transfer' AND status = 'committed'")
        pairs = {"entries": (archived_entries(), entries), "outcomes": (outcomes, Counter({it[1:4] for it in entries}))}
        return [f"{(got - want).total()} {what} too many, and {(want - got).total()} missing" for what, (got, want) in pairs.items() if got != want]

    lab.open(ACCOUNTS, allow_negative=True)
    with repeating(watch):
        with repeating(payer(lab, ACCOUNTS)):
            faults = time.sleep(5) if IS_CONTROL else upset(lab, ACCOUNTS)
        # A payment in doubt that committed after the statements were read would be stamped above these.
        for account in ACCOUNTS:
            insist(lab, f"/v1/accounts/{account}/freeze", {"id": "last"})
        entries = Counter((account, int(it["timestamp"]), int(it["payer"]), it["id"], int(it["amount"]), int(it["balance"]))
                          for account in ACCOUNTS for it in statement(lab, account))
        until(lambda: files() and not differences(), 120)
    if problems := differences() + sorted(f"{name} changed" for name in changed):
        broken("; ".join(problems))
    if not IS_CONTROL:
        holds(f"through {faults} faults, {len(digests)} files had each of {len(entries)} entries once")

    order(lab, "lab down")
    ((name,),) = duckdb.execute("SELECT min(filename) FROM read_parquet(?, union_by_name = true, filename = true) WHERE amount <> 0 AND part = 'history'",
                                [list(map(str, files()))]).fetchall()
    path, double = Path(name), Path(name).with_name("double.parquet")
    shutil.copy(path, double)
    doubled = differences()
    double.unlink()
    path.rename(path.with_suffix(".away"))
    removed = differences()
    path.write_bytes(b"other")
    watch()
    holds(f"doubled: {doubled}; removed: {removed}") if doubled and removed and changed else broken("a planted fault went unnoticed")
