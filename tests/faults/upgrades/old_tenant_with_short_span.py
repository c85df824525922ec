"""Under 05fafd51 (TALLYDB_PREVIOUS) a tenant has two tokens, and the one with the wider span is revoked. After the
upgrade, an unconfined token must not pay that tenant's order again from an account that only the wider span had.

    payer    the order was paid from that account
    inside   it was paid within the narrower span, so only the action log shows the wider one
    second   that account was its second debit, and the books come by a backup, which has no action log
    restored as `inside`, but 2fc6029d (TALLYDB_FORMAT_11) lists the narrower span, and the books come by its backup

With --control no token is revoked.
"""

import lab as labs
from lab import Lab, broken, holds, transfer, undecided, until
from steps import CONTROL, PART, must, old_binary

FLAGS = "--secure", "--nodes", 1, "--zones", 1, "--memory-mib", 256
LEGS = {"payer": {1500: -5, 1501: 5}, "inside": {1000: -5, 1001: 5}, "second": {1000: -5, 1500: -5, 1001: 10}}
LEGS["restored"] = LEGS["inside"]


def make_token(lab: Lab, name: str, span: str) -> str:
    token: str = lab.ok("/v1/admin/tokens", {"name": name, "role": "app", "accounts": span})["token"]
    if not until(lambda: lab.call("/v1/accounts/1000", role=token)[0] == 200, 10):
        undecided(f"the token {name} does not work")
    return token


def pay_again(lab: Lab) -> str:
    def answer() -> str | None:
        status, reply = lab.call("/v1/transfers", transfer("again", 1500, 1501, 5, reference="order"))
        return None if status in (0, 503) else reply.get("code") or reply.get("reason") or reply["status"]

    return str(until(answer, 60) or undecided("no answer"))


new, labs.BINARY = labs.BINARY, old_binary("05fafd51", "TALLYDB_PREVIOUS")
with Lab(*FLAGS) as lab:
    lab.open([1000, 1001, 1500, 1501], allow_negative=True)
    make_token(lab, "narrow", "1000-1099")
    legs = [{"account": account, "amount": amount} for account, amount in LEGS[PART].items()]
    order = {"id": "first", "legs": legs, "reference": "order"}
    lab.ok("/v1/transfers", order, role=make_token(lab, "wide", "1000-1999"))
    if not CONTROL:
        must(lab, "token revoke", "wide")
    if PART == "restored":
        must(lab, "lab down")
        labs.BINARY = old_binary("2fc6029d", "TALLYDB_FORMAT_11")
        must(lab, "lab up")
        # The spans are listed before any reference is given.
        lab.ok("/v1/transfers", transfer("other", 1000, 1001, 5, reference="other"))
    must(lab, "backup", "--to", place := f"{lab.dir}/backups")
    must(lab, "lab down")
    labs.BINARY = new
    with Lab(*FLAGS) as restored:
        if PART == "second":
            must(restored, "restore", "--from", place)
            make_token(books := restored, "narrow", "1000-1999" if CONTROL else "1000-1099")
        elif PART == "restored":
            must(books := restored, "restore", "--from", place)
        else:
            must(books := lab, "lab up")
        answers = [pay_again(books)]
        make_token(books, "whole", "1000-1999")
        answers.append(pay_again(books))
        if "committed" in answers:
            broken("the order was paid twice")
        books.open([5000, 5001], allow_negative=True)
        outside = transfer("outside", 5000, 5001, 5, reference="order")
        if not until(lambda: books.call("/v1/transfers", outside)[1].get("status") == "committed", 60):
            broken("the reference is not free beyond the span that the token has recorded")

if answers != ["reference_taken" if CONTROL or PART == "payer" else "invalid", "reference_taken"]:
    undecided(answers)
holds(f"the order was {answers[0]}")
