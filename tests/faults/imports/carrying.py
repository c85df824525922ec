"""What the cases about `import` share."""

import json

from lab import Lab, undecided
from steps import Json


def legs(*pairs: tuple[int, int]) -> list[Json]:
    return [{"account": str(account), "amount": str(amount)} for account, amount in pairs]


def opening(account: int, **more: object) -> Json:
    return {"kind": "account_opened", "account": str(account), **more}


def payment(id: str, payer: int, payee: int, amount: int, /, **more: object) -> Json:
    return {"kind": "transfer", "id": id, "legs": legs((payer, -amount), (payee, amount)), **more}


def export(lab: Lab) -> str:
    done = lab.cli("export")
    if done.returncode:
        undecided(f"no export: {done.stderr[-300:]}")
    return done.stdout


def load(lab: Lab, lines: str | list[Json]) -> int:
    """Imports an export's text, or a list of changes. Returns the exit code."""
    path = f"{lab.dir}/ledger.jsonl"
    with open(path, "w") as file:
        file.write(lines if isinstance(lines, str) else "".join(json.dumps(line) + "\n" for line in lines))
    done = lab.cli("import", path)
    print(f"import exits with {done.returncode}: {' '.join((done.stdout + done.stderr).split())[-200:]}")
    return done.returncode
