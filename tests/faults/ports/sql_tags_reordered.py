"""One transfer has three tags. Has each of its rows in `tagged_transfers` the `tags` that `transfers` and HTTP give it?

With --control it has one tag.
"""

import json

from lab import Lab, broken, holds, transfer, undecided
from steps import CONTROL, sql_rows

tags = ["invoice/7", "shop/3", "web"][: 1 if CONTROL else 3]
with Lab("--nodes", "1", "--zones", "1") as lab:
    lab.open([1, 2], allow_negative=True)
    lab.ok("/v1/transfers", transfer("sale", 1, 2, 500, tags=tags))
    if (
        lab.ok("/v1/accounts/1/transfers/sale")["tags"] != tags
        or json.loads(sql_rows(lab, "SELECT tags FROM transfers")[0][0]) != tags
    ):
        undecided("the tags are not kept in their order anywhere")
    rows = sql_rows(lab, "SELECT tag, tags FROM tagged_transfers ORDER BY tag")
    once = "SELECT DISTINCT payer, id, amount, tags FROM tagged_transfers WHERE tag IN ('invoice/7', 'shop/3', 'web')"
    [[total]] = sql_rows(lab, f"SELECT sum(amount) FROM ({once}) t")
print(*rows, sep="\n")
if total != "500" or any(json.loads(its) != tags for _, its in rows):
    broken(
        f"one transfer of 500 has {len({its for _, its in rows})} values of `tags`, "
        f"and its distinct rows sum to {total}"
    )
holds("each row has the transfer's own tags")
