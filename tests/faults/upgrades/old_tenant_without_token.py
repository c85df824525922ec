"""A tenant pays an order under 05fafd51, and its token is revoked. After the upgrade the order must not be paid again.

With --control the tenant is first given a new token. TALLYDB_PREVIOUS names the binary of 05fafd51.
"""

import lab as labs
from lab import Lab, broken, holds, transfer, undecided, until
from steps import CONTROL, must, old_binary


def make_token(lab: Lab) -> str:
    made = lab.cli("token create", "shop", "--role", "app", "--accounts", "1000-1999")
    token = max(made.stdout.split(), key=len, default="")
    if not until(lambda: lab.call("/v1/accounts/1000", role=token)[0] == 200, 10):
        undecided(f"no token for the tenant: {made.stderr[-200:]}")
    return token


new, labs.BINARY = labs.BINARY, old_binary("05fafd51", "TALLYDB_PREVIOUS")
with Lab("--secure", "--nodes", 1, "--memory-mib", 256) as lab:
    lab.open([1000, 1001], allow_negative=True)
    lab.ok("/v1/transfers", transfer("first", 1000, 1001, 100, reference="order"), role=make_token(lab))
    must(lab, "token revoke", "shop")
    must(lab, "lab down")
    labs.BINARY = new
    must(lab, "lab up")
    if CONTROL:
        make_token(lab)

    again = lab.call("/v1/transfers", transfer("second", 1000, 1001, 100, reference="order"))[1]
    if again.get("status") == "committed":
        broken("the order was paid twice")
    if again.get("reason") != "reference_taken":
        undecided(again)
    holds("the reference was still taken")
