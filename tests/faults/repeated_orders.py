"""An administrator sends an order, its opposite, and the first again, as after a lost answer. That must change nothing.

The first argument names the order: `create`, `revoke` or `decommission`. With a second, `ids`, each order has an id.
"""

import sys
from typing import Any

from lab import Lab, broken, holds, undecided

Order = tuple[str, dict[str, Any]]

CREATE: Order = "/v1/admin/tokens", {"name": "till", "role": "app"}
# Without its id, this would be the very copy that `create` sends.
CREATE_ANEW: Order = "/v1/admin/tokens", {"name": "till", "role": "app", "id": "anew"}
REVOKE: Order = "/v1/admin/tokens/revoke", {"name": "till"}
DECOMMISSION: Order = "/v1/admin/decommission", {"node": 3}
RECOMMISSION: Order = "/v1/admin/recommission", {"node": 3}
# The last but one of each list is the order that is sent again.
ORDERS = {
    "create": [CREATE, REVOKE],
    "revoke": [CREATE, REVOKE, CREATE_ANEW],
    "decommission": [DECOMMISSION, RECOMMISSION],
}


def tokens_and_duties(lab: Lab) -> tuple[list[str], list[str]]:
    tokens = [token["name"] for token in lab.ok("/v1/admin/tokens")["tokens"]]
    return tokens, [node["duty"] for node in lab.ok("/v1/nodes")["nodes"]]


def main() -> None:
    orders = ORDERS[sys.argv[1]]
    if sys.argv[2:] == ["ids"]:
        orders = [(path, {**body, "id": str(index)}) for index, (path, body) in enumerate(orders)]
    with Lab("--secure", "--nodes", "3", "--zones", "3", "--memory-mib", "256") as lab:
        for order in orders:
            lab.ok(*order)
        before = tokens_and_duties(lab)
        status, answer = lab.call(*orders[-2])
        if status == 0 or status >= 500:
            undecided(f"the copy got no answer: {answer}")
        after = tokens_and_duties(lab)
        if after != before:
            broken(f"the copy took effect: {before} became {after}")
        holds("the copy changed nothing")


main()
