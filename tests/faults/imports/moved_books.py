"""Exports some books, imports them into an empty cluster, and compares the balances."""

from typing import Any

from lab import Lab, broken, holds, undecided

ONE_NODE = "--nodes", "1", "--zones", "1", "--memory-mib", "256"


def must_move(old: Lab, accounts: list[int]) -> None:
    def balances(lab: Lab) -> Any:
        return lab.call("/v1/balances", {"accounts": accounts})[1]

    export = old.cli("export")
    if export.returncode == 2 or export.returncode == 3:
        holds(f"the export was refused: {export.stderr.strip()[-200:]}")
    if export.returncode:
        undecided(f"export: {export.stderr[-300:]}")
    with open(f"{old.dir}/export.jsonl", "w") as file:
        file.write(export.stdout)
    with Lab(*ONE_NODE) as new:
        done = [new.cli("import", file.name) for _ in range(2)][-1]
        if done.returncode not in (0, 2):
            undecided(f"import: {done.stderr[-300:]}")
        if done.returncode == 0:
            if balances(new).get("balances") != balances(old)["balances"]:
                broken(f"the balances differ: {balances(old)} and {balances(new)}")
            holds("the export went in whole")
        arrived = new.ok("/v1/audits", {})["accounts"]
        if not arrived:
            holds("the export was refused before any write")
        broken(
            f"two imports of a whole export stopped halfway, with {done.stderr.strip().splitlines()[-1]!r}; "
            f"the cluster has {arrived} accounts, and a read of them is `{balances(new).get('code')}`"
        )
