"""A process has a node's key of the old authority, and a root token of its own. The operator changes the authority
in the manual's three steps, and then the tokens, as security.md says to do for a stolen key. That process must then
be out.

With --control the nodes are also restarted, one at a time.
"""

import time

from lab import broken, holds, transfer, undecided, until
from secure_rig import SecureRig, call, new_root
from steps import CONTROL

with SecureRig(3) as rig:
    rig.found()
    ours = list(rig.all)
    rig.ok("/v1/admin/tokens", {"name": "alice", "role": "admin"})
    rig.ok("/v1/accounts", {"id": 1, "allow_negative": True}), rig.ok("/v1/accounts", {"id": 2})

    own_token, own_hash = new_root()
    outsider = rig.add(4, zone=1, root_token_hash=own_hash, certs=rig.issue(4, "old"))
    del rig.nodes[4]
    outsider.start()
    old_ca, paid = f"{rig.dir}/old/ca.pem", iter(range(10**6))

    def pays() -> bool:
        _, reply = call(outsider, old_ca, own_token, "/v1/transfers", transfer(f"t{next(paid)}", 1, 2, 100))
        return isinstance(reply, dict) and reply.get("status") == "committed"

    if not until(pays, 60):
        undecided(f"the fourth process never served: {outsider.log[-300:]}")

    rig.change_authority()
    rig.ok("/v1/admin/tokens/rotate", {"name": "alice", "id": "after-the-theft", "overlap_ms": 0})
    if CONTROL:
        for node in ours:
            node.kill(15), node.start()
            if not rig.ready(60):
                undecided("a node did not come back")

    time.sleep(30)
    before = int(rig.ok("/v1/accounts/2")["balance"])
    count = sum(pays() for _ in range(3))
    status, made = call(outsider, old_ca, own_token, "/v1/admin/tokens", {"name": "back-door", "role": "admin"})
    works = status // 100 == 2 and call(rig[1], rig.ca, made["token"], "/v1/admin/tokens")[0] == 200
    moved = int(rig.ok("/v1/accounts/2")["balance"]) - before
    if count or moved or works:
        broken(
            f"30 s after the last step, the old authority's key committed {count} transfers ({moved} moved)"
            + (", and made an admin's token that the other nodes take" if works else "")
            + f"; `status` exits with {rig.cli('status')[0]}"
        )
    holds("the process with the old authority's key is out")
