"""After an import, `tallydb hold place` again must not say that a hold of an hour was first placed for 30 days.

--control moves the books with a backup.
"""

from lab import Lab, broken, holds
from steps import CONTROL, must

FLAGS = "--nodes", 1, "--zones", 1, "--memory-mib", 256
PLACE = "hold place", "--id", "order", "--expires-in", "1h", "1=-100", "2=100"
with Lab(*FLAGS) as old, Lab(*FLAGS) as new:
    old.open([1, 2], allow_negative=True)
    must(old, *PLACE)
    old.ok("/v1/accounts/1/holds/order/capture", {"id": "part", "amount": 1, "final": False})
    path = f"{old.dir}/moved"
    if CONTROL:
        must(old, "backup", "--to", path)
        must(new, "restore", "--from", path)
    else:
        with open(path, "w") as file:
            file.write(old.cli("export").stdout)
        must(new, "import", path)
    said = new.cli(*PLACE).stdout
    (broken if "first placed for" in said else holds)(said)
