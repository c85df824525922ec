"""Tools ask the catalog for a value, and read it by the name that PostgreSQL gives its column.

With --control each column has an alias.
"""

import subprocess

from lab import Lab, undecided
from steps import CONTROL, conclude

QUERIES = [
    ("current_schema", "", "current_schema"),
    ("current_schema()", "", "current_schema"),
    ("current_database()::text", "", "current_database"),
    ("count(*)::int", "FROM information_schema.tables", "count"),
    ("max(relname)::text", "FROM pg_class", "max"),
    ("(count(*))", "FROM pg_class", "count"),
]
faults: list[str] = []
with Lab("--nodes", 1, "--zones", 1, "--memory-mib", 256) as lab:
    url = f"postgresql://auditor@{lab.node(1)['pg']}/tallydb"
    for item, source, wanted in QUERIES:
        query = f'SELECT {item} AS "{wanted}" {source}' if CONTROL else f"SELECT {item} {source}"
        done = subprocess.run(["psql", "-XA", url, "-c", query], capture_output=True, text=True, timeout=100)
        if done.returncode:
            undecided(done.stderr)
        if (name := done.stdout.splitlines()[0]) != wanted:
            faults.append(f"{query.strip()} is named {name!r}, not {wanted!r}")
conclude(faults, "each column has PostgreSQL's name")
