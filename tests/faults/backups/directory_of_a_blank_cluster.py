"""On a sound cluster with no accounts yet, SQL and requests that name the right history must reach the directory.

--control opens an account first.
"""

from lab import Lab
from steps import CONTROL, conclude, psql, sql_rows

with Lab("--nodes", 1, "--zones", 1, "--memory-mib", 256) as lab:
    if CONTROL:
        lab.open([1])
    [[history]] = sql_rows(lab, "SHOW tallydb.history")
    results = {verb: lab.cli(verb, "--history-id", history) for verb in ("actions", "range verify", "token list")}
    results["SQL's actions"] = psql(lab, "SELECT * FROM actions")
    faults = [f"{what}: {done.stderr.strip()}" for what, done in results.items() if done.returncode]
    conclude(faults, "each was answered")
