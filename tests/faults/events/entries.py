"""With --entries, each account's events are its statement, for any span of accounts, and a tenant gets only its own."""

import json

from lab import Lab, holds, transfer
from sinks import Event, Feeder, Receiver, check, eventually, expect, without

BANK, ALICE, BOB, SHOP, TILL, EUROS, POOL = ACCOUNTS = 1, 2, 3, 100, 101, 200, 201


def legs(*pairs: tuple[int, int]) -> list[Event]:
    return [{"account": account, "amount": amount} for account, amount in pairs]


def trade(lab: Lab, round: str) -> None:
    """One write of each kind that makes entries, and some that make none."""
    details = {"metadata": {"note": "é\n"}, "reference": f"order{round}", "tags": ["sale"]}
    euros = [leg | {"currency": "EUR"} for leg in legs((POOL, -9), (EUROS, 9))]
    hold = f"/v1/accounts/{ALICE}/holds/hold{round}"
    batch = [transfer(f"b{n}{round}", payer, SHOP, n + 1) for n, payer in enumerate([BOB, ALICE, BOB])]
    writes: list[tuple[str, Event]] = [
        ("/v1/transfers", {"id": f"fund{round}", "legs": legs((BANK, -2000), (ALICE, 1000), (BOB, 1000))}),
        ("/v1/transfers", transfer(f"sale{round}", ALICE, SHOP, 50, **details)),
        ("/v1/transfers", transfer(f"refund{round}", SHOP, ALICE, 5, reverses={"payer": ALICE, "id": f"sale{round}"})),
        ("/v1/transfers", {"id": f"fee{round}", "legs": legs((BOB, -30), (SHOP, 30), (SHOP, -3), (TILL, 3))}),
        ("/v1/transfers", {"id": f"change{round}", "legs": legs((BOB, -10), (BANK, 10)) + euros}),
        ("/v1/transfers", transfer(f"dated{round}", BOB, SHOP, 1, effective_at="2025-01-01")),
        ("/v1/transfers/batch", {"transfers": batch, "mode": "atomic"}),
        ("/v1/transfers/batch", {"transfers": [it | {"id": it["id"] + "o"} for it in batch], "mode": "ordered"}),
        ("/v1/holds", transfer(f"hold{round}", ALICE, SHOP, 100, expires_in_ms=600_000, metadata={"held": 1})),
        (f"{hold}/capture", {"id": f"part{round}", "legs": legs((ALICE, -40), (SHOP, 40)), "final": False}),
        (f"{hold}/capture", {}),
        ("/v1/transfers", transfer(f"sweep{round}", TILL, SHOP, 1000, up_to=True)),
    ]
    for path, body in writes:
        lab.ok(path, body)
    lab.call("/v1/transfers", transfer(f"declined{round}", BOB, SHOP, 10**9))


def statements(lab: Lab, accounts: range, role: str = "admin") -> list[Event]:
    wanted = []
    for account in filter(accounts.__contains__, ACCOUNTS):
        page = lab.ok(f"/v1/accounts/{account}/entries?order=oldest&details=true&limit=1000", role=role)
        own = {"kind": "entry", "account": str(account), "currency": page["currency"]}
        wanted += [own | without(entry, "legs") for entry in page["entries"]]
    return sorted(wanted, key=lambda entry: int(entry["timestamp"]))


def names(lab: Lab, token: str) -> list[tuple[str, str | None]]:
    listed = json.loads(lab.cli("cursor list", "--json", "--token", token).stdout)["cursors"]
    return [(it["name"], it["tenant"]) for it in listed]


with Lab("--nodes", 3, "--memory-mib", 256, "--secure") as lab:
    lab.open([BANK], allow_negative=True)
    lab.open([ALICE, BOB, SHOP, TILL])
    lab.open([EUROS, POOL], currency="EUR", allow_negative=True)
    lab.ok("/v1/admin/split", {"account": SHOP})
    shop, other = (
        lab.ok("/v1/admin/tokens", {"id": name, "name": name, "role": role, "accounts": span})["token"]
        for name, role, span in [("shop", "app", "100-199"), ("other", "auditor", "200-299")]
    )
    trade(lab, "1")

    whole, span, tenant, neighbour = (Receiver() for _ in range(4))
    with (
        Feeder(lab, whole.url, "sales", "--entries", token="auditor"),
        Feeder(lab, span.url, "span", "--entries", "--first-account", SHOP, "--last-account", SHOP),
        Feeder(lab, tenant.url, "sales", "--entries", token=shop),
    ):
        eventually(lambda: all(sink.has("sweep1") for sink in [whole, span, tenant]), "the past never arrived")
        trade(lab, "2")
        lab.ok(f"/v1/accounts/{BOB}/close", {"id": "last", "sweep_to": SHOP})
        eventually(lambda: all(sink.has("last") for sink in [whole, span, tenant]), "the present never arrived")
    Feeder(lab, neighbour.url, "sales", "--entries", "--once", token=other).ends()

    whole.check(statements(lab, range(1000)), "all accounts")
    span.check(statements(lab, range(SHOP, SHOP + 1)), "one account")
    tenant.check(statements(lab, range(100, 200), shop), "a tenant")
    neighbour.check(statements(lab, range(200, 300), other), "another tenant")
    printed = [json.loads(line) for line in lab.cli("feed", "--entries", "--once").stdout.splitlines()]
    check(printed + whole.arrivals + span.arrivals, printed, "an event is the same in any span")

    expect(names(lab, shop) == [("sales", "100")], f"a tenant sees {names(lab, shop)}")
    every = [("sales", None), ("span", None), ("sales", "100"), ("sales", "200")]
    expect(names(lab, lab.info["tokens"]["auditor"]) == every, "an auditor does not see every name")
    Feeder(lab, tenant.url, "wide", "--entries", "--last-account", 150, token=shop).ends(6)
    lab.cli("cursor remove", "sales", "--tenant", 100)
    expect(names(lab, shop) == [] and names(lab, other) == [("sales", "200")], "the wrong name was removed")
holds("entries agree with statements, and tenants are kept apart")
