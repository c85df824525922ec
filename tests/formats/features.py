"""What format 9 could not store: names, tags, business dates, closed periods, a card's life, sweeps, limits and
tenants."""

from collections.abc import Callable
from typing import Any
from urllib.parse import quote

from bodies import DAY_MS, Json, transfer

Write = Callable[..., Any]
Ask = Callable[..., Any]

# In three ranges.
CARD, SHOP, CLOSED = 12, 130, 230
NAMES = {CARD: "customer/café", SHOP: "shop/one", CLOSED: "customer/gone"}
CAPPED, BLOCKED = 140, 240
TENANTS = [1000, 2000]
DAYS = ["2069-11-30", "2069-12-15", "2069-12-31"]


def fill(write: Write) -> None:
    for account, name in NAMES.items():
        write("/v1/accounts", {"id": str(account), "name": name, "credit_limit": "50", "metadata": {"kind": name}})
    write("/v1/accounts", {"name": "customer/picked"})
    write("/v1/transfers", transfer("top-up", {1: -9_700, CARD: 9_000, CLOSED: 700}, tags=["top-ups", "2069"]))
    fill_dates(write)
    fill_cards(write)
    fill_limits(write)
    write("/v1/transfers", transfer("payout", {SHOP: -(10**6), 300: 10**6}, up_to=True, tags=["2069"]))
    write("/v1/transfers", transfer("empty payout", {SHOP: -(10**6), 300: 10**6}, up_to=True))
    write(f"/v1/accounts/{CLOSED}/close", {"id": "leaving", "sweep_to": str(SHOP)})
    write(f"/v1/accounts/{CARD}/close", {"id": "staying", "sweep_to": str(SHOP)}, 422)
    sequence = [transfer(f"sequence {number}", {CARD: -number, SHOP: number}) for number in range(1, 13)]
    write("/v1/transfers/batch", {"transfers": sequence, "mode": "ordered"})


def fill_dates(write: Write) -> None:
    write("/v1/transfers", transfer("november", {CARD: -11, SHOP: 11}, effective_at="2069-11-20"))
    sale = transfer("sale", {CARD: -1000, SHOP: 1000}, effective_at="2069-12-10", tags=["2069"])
    sale["legs"] += transfer("fee", {SHOP: -30, 300: 30, 210: 0})["legs"]
    write("/v1/transfers", sale)
    write("/v1/periods/close", {"id": "november", "through": DAYS[0]})
    write("/v1/transfers", transfer("too late", {CARD: -1, SHOP: 1}, effective_at="2069-11-21"), 422)


def fill_cards(write: Write) -> None:
    holds = f"/v1/accounts/{CARD}/holds"
    for name in ("raised", "lowered", "extended", "tipped"):
        write("/v1/holds", transfer(name, {CARD: -200, SHOP: 200}, expires_in_ms=DAY_MS, tags=["stays"]))
    # Enough for the row to keep only their sum.
    for number in range(20):
        write("/v1/holds", transfer(f"small {number}", {CARD: -1, SHOP: 1}, expires_in_ms=DAY_MS))
    write(f"{holds}/raised/adjust", transfer("more", {CARD: -260, SHOP: 260}))
    write(f"{holds}/raised/adjust", transfer("far more", {CARD: -(10**6), SHOP: 10**6}), 422)
    write(f"{holds}/lowered/adjust", transfer("less", {CARD: -120, SHOP: 120}))
    write(f"{holds}/extended/adjust", {"id": "longer", "expires_in_ms": 30 * DAY_MS})
    write(f"{holds}/tipped/capture", {"amount": "230", "over": True, "effective_at": "2069-12-20"})
    original = {"payer": str(CARD), "id": "november"}
    write("/v1/holds", transfer("dispute", {SHOP: -8, CARD: 8}, expires_in_ms=DAY_MS, reverses=original))
    write("/v1/transfers", transfer("forced", {11: -2, SHOP: 2}, force=True))


def fill_limits(write: Write) -> None:
    limits: dict[int, Json] = {
        CAPPED: {"min_balance": "100", "max_balance": "1000", "daily_debits": "300"},
        BLOCKED: {"block_debits": True},
    }
    for account, its_limits in limits.items():
        write("/v1/accounts", {"id": str(account)})
        write(f"/v1/accounts/{account}/limits", {"id": "limits", **its_limits})
        write("/v1/transfers", transfer(f"funds of {account}", {1: -900, account: 900}))
    write("/v1/transfers", transfer("within the day", {CAPPED: -200, 300: 200}))
    write("/v1/transfers", transfer("blocked", {BLOCKED: -1, 300: 1}), 422)


def order_of(tenant: int, transfer_id: str) -> Json:
    return transfer(transfer_id, {tenant: -5, tenant + 1: 5}, reference="tenant's order", tags=["orders"])


def fill_tenant(write: Write, tenant: int, token: str) -> None:
    """Every tenant uses the same names, reference and tag."""
    for account, name in [(tenant, "wallet"), (tenant + 1, "till")]:
        write("/v1/accounts", {"id": str(account), "name": name}, token=token)
    write("/v1/accounts", {"id": str(tenant + 2), "name": f"given/{tenant}"})
    write("/v1/transfers", transfer(f"deposit {tenant}", {1: -100, tenant: 100}))
    write("/v1/transfers", order_of(tenant, "its own"), token=token)
    write("/v1/transfers", transfer("for it", {tenant: -1, tenant + 2: 1}, reference=f"given-{tenant}"))
    write("/v1/holds", transfer("its hold", {tenant: -7, tenant + 1: 7}, expires_in_ms=DAY_MS), token=token)


def ask_about_the_past(ask: Ask, full: int) -> None:
    for account, name in NAMES.items():
        ask(f"/v1/accounts?name={quote(name)}&at={full}")
        for day in DAYS:
            ask(f"/v1/accounts/{account}?effective_through={day}&at={full}")
            ask(f"/v1/accounts/{account}/entries?effective_through={day}&through={full}")
    ask(f"/v1/accounts?prefix=customer/&at={full}")
    ask("/v1/audits", {"at": str(full), "digest": True})
    for day in DAYS:
        ask("/v1/audits", {"at": str(full), "effective_through": day, "prefix": "customer/"})
    for path in ("transfers?tag=2069", "transfers?tag=top-ups", "periods"):
        ask(f"/v1/{path}")


def ask_as_tenant(ask: Ask, tenant: int, token: str) -> None:
    for name in ("wallet", f"given/{tenant}"):
        ask(f"/v1/accounts?name={name}", token=token)
    for reference in ("tenant's order", f"given-{tenant}"):
        ask(f"/v1/transfers?reference={quote(reference)}", token=token)
    ask("/v1/transfers?tag=orders", token=token)
    ask("/v1/accounts/1", token=token)
    ask("/v1/transfers", order_of(tenant, "new: its reference"), token=token)


def write_anew(ask: Ask) -> None:
    """Writes whose outcomes rest on what was stored."""
    by_name = [{"name": NAMES[CARD], "amount": "-3"}, {"name": NAMES[SHOP], "amount": "3"}]
    original = {"payer": str(CARD), "id": "november"}
    ask("/v1/accounts", {"id": "13", "name": NAMES[CARD]})
    ask("/v1/transfers", {"id": "new: by name", "legs": by_name})
    ask("/v1/transfers", transfer("new: closed day", {CARD: -1, SHOP: 1}, effective_at=DAYS[0]))
    ask("/v1/transfers", transfer("new: disputed", {SHOP: -4, CARD: 4}, reverses=original))
    ask("/v1/transfers", transfer("new: undisputed", {SHOP: -3, CARD: 3}, reverses=original))
    ask(f"/v1/accounts/{CARD}/holds/raised/capture", {})
    ask(f"/v1/accounts/{CARD}/holds/lowered/capture", {})
    ask(f"/v1/accounts/{CARD}/holds/extended/void", {})
    ask(f"/v1/accounts/{CARD}/holds/small%203/capture", {})
    ask(f"/v1/accounts/{SHOP}/holds/dispute/capture", {})
    ask("/v1/holds?tag=stays")
    ask("/v1/transfers", transfer("new: beyond the day", {CAPPED: -101, 300: 101}))
    ask("/v1/transfers", transfer("new: the rest of the day", {CAPPED: -100, 300: 100}))
    ask("/v1/transfers", transfer("new: over the cap", {1: -401, CAPPED: 401}))
    ask("/v1/transfers", transfer("new: blocked", {BLOCKED: -1, 300: 1}))
