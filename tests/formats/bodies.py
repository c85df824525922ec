"""The bodies of requests."""

from typing import Any

EURO_ACCOUNTS = [2, 110]
DAY_MS = 86_400_000

Json = dict[str, Any]


def transfer(transfer_id: str, amounts: dict[int, int], **more: object) -> Json:
    legs = [
        {"account": str(account), "amount": str(amount), **({"currency": "EUR"} if account in EURO_ACCOUNTS else {})}
        for account, amount in amounts.items()
    ]
    return {"id": transfer_id, "legs": legs, **more}
