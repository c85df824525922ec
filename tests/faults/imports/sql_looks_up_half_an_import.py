"""While an import is unfinished, a look-up must not say that a paid transfer does not exist. Here it is made in SQL.

--control lets the import finish.
"""

from halfway import ONE, import_and_kill, long_export
from lab import Lab
from steps import CONTROL, conclude, psql

LOOK_UPS = [
    "SELECT id FROM transfers WHERE payer = 1 AND id = 'last'",
    "SELECT id FROM transfers WHERE reference = 'order-17'",
    "SELECT balance FROM accounts WHERE id = 2",
    "SELECT id, amount FROM entries WHERE account = 2 ORDER BY id",
]

with Lab(*ONE) as old, Lab(*ONE) as new:
    import_and_kill(new, long_export(old), finishes=CONTROL)
    answers = [(query, psql(old, query).stdout, psql(new, query)) for query in LOOK_UPS]
    conclude(
        (
            f"{query} gives {got.stdout.split()} for {wanted.split()}"
            for query, wanted, got in answers
            if not got.returncode and got.stdout != wanted and "import" not in got.stderr
        ),
        "each look-up was right, or named the import",
    )
