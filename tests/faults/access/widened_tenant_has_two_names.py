"""A tenant is given more accounts, and one of those has a name. Its old token, not yet replaced, opens that name.
Once the old token is revoked, all nodes must pay the same account under the name.

With --control the new token opens the name.
"""

from lab import Lab, broken, holds
from steps import CONTROL

LEGS = [{"account": 100, "amount": -5}, {"name": "fees", "amount": 5}]

with Lab("--nodes", 3, "--zones", 3, "--memory-mib", 256, "--secure") as lab:
    old, new = (
        lab.ok("/v1/admin/tokens", {"id": name, "name": name, "role": "app", "accounts": span})["token"]
        for name, span in [("old", "100-149"), ("new", "100-199")]
    )
    lab.open([100], allow_negative=True)
    lab.ok("/v1/accounts", {"id": 170, "name": "fees"})

    def pay(id: str, node: int) -> str:
        lab.ok("/v1/transfers", {"id": id, "legs": LEGS}, node=node, role=new)
        return str(lab.ok(f"/v1/accounts/100/transfers/{id}")["legs"][1]["account"])

    pay("before", 1)
    lab.call("/v1/accounts", {"name": "fees"}, node=2, role=new if CONTROL else old)
    lab.ok("/v1/admin/tokens/revoke", {"id": "gone", "name": "old"})
    paid = {node: pay(f"after-{node}", node) for node in (1, 2, 3)}
    _, again = lab.call("/v1/transfers", {"id": "before", "legs": LEGS}, node=3, role=new)

if set(paid.values()) != {"170"} or again.get("status") != "committed":
    broken(f"one token paid 'fees' through each node, and the money went to {paid}. An earlier one's retry got {again}")
holds("every node paid account 170")
