"""Two tenants, and payments of which each sees only a part."""

from lab import Lab, transfer


def add_tenants(lab: Lab, prefix: str = "") -> list[str]:
    """Returns an auditor's token for each."""
    spans = {f"{prefix}one": "100-199", f"{prefix}two": "200-299"}
    orders = [{"id": name, "name": name, "role": "auditor", "accounts": span} for name, span in spans.items()]
    return [lab.ok("/v1/admin/tokens", order)["token"] for order in orders]


def trade(lab: Lab, prefix: str, is_shared: bool = True) -> None:
    """Makes each kind of event that has excerpts, and a deposit whose details a tenant does not get."""

    def legs(amounts: dict[int, int]) -> list[dict[str, int]]:
        return [{"account": account, "amount": amount} for account, amount in amounts.items()]

    lab.open([1, 2, 100, 101, 200], allow_negative=True)
    lab.ok("/v1/transfers", transfer(f"{prefix}-own", 100, 101, 5, metadata={"for": "lunch"}))
    if not is_shared:
        return
    shared, platforms = legs({1: -1, 100: -30, 200: -70, 2: 101}), legs({1: -1, 2: 1})
    lab.ok("/v1/transfers", {"id": f"{prefix}-fees", "legs": shared})
    lab.ok("/v1/transfers", transfer(f"{prefix}-deposit", 1, 100, 9, metadata={"from": "the bank"}))
    for id, steps in [
        ("voided", [("adjust", {"id": f"{prefix}-longer", "expires_in_ms": 900_000}), ("void", {})]),
        ("captured", [("capture", {"id": f"{prefix}-part", "legs": platforms, "final": False}), ("capture", {})]),
    ]:
        lab.ok("/v1/holds", {"id": f"{prefix}-{id}", "legs": shared, "expires_in_ms": 600_000})
        for step, body in steps:
            lab.ok(f"/v1/accounts/1/holds/{prefix}-{id}/{step}", body)
