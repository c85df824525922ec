"""Runs the scenarios' calls through the Python library. ../../README.md describes a driver.

With the argument `async` it uses AsyncClient, and otherwise Client on many threads.
"""

import asyncio
import dataclasses
import inspect
import json
import os
import re
import sys
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from datetime import date, datetime, timedelta

import tallydb
from tallydb import Leg, Transfer, TransferKey

IS_ASYNC = sys.argv[1:] == ["async"]
current = None


def moment(value):
    return datetime.fromisoformat(value) if isinstance(value, str) else value


def business_date(fields: dict[str, str]) -> date | None:
    day = fields.get("effectiveDay")
    return date.fromisoformat(day) if day else moment(fields.get("effectiveAt"))


def legs(values):
    return [Leg.named(**value) if "name" in value else Leg(**value) for value in values]


def legs_if_given(request: dict) -> dict[str, list[Leg]]:
    return {"legs": legs(request["legs"])} if "legs" in request else {}


def transfer(value):
    return Transfer(
        value["id"],
        legs(value["legs"]),
        metadata=value.get("metadata"),
        reference=value.get("reference"),
        reverses=TransferKey(**value["reverses"]) if "reverses" in value else None,
        effective_at=business_date(value),
        tags=value.get("tags", ()),
        force=value.get("force", False),
        up_to=value.get("upTo", False),
    )


def start(r):
    """Gives the call's result, or with AsyncClient something to wait for."""
    global current
    client = current and current.with_timeout(r["timeoutMs"] / 1000)
    at, after, through = (moment(r.get(name)) for name in ("at", "after", "through"))
    day = date.fromisoformat(r["day"]) if "day" in r else None
    terms = {
        "currency": r.get("currency", "USD"),
        "allow_negative": r.get("allowNegative", False),
        "credit_limit": r.get("creditLimit"),
        "metadata": r.get("metadata"),
    }
    match r["call"]:
        case "connect":
            kind = tallydb.AsyncClient if IS_ASYNC else tallydb.Client
            silence = r["silenceTimeoutMs"] / 1000
            current = kind(
                r["addresses"],
                tls=r["tls"],
                ca=r["ca"],
                token=r["token"],
                silence_timeout=silence,
                history=r.get("history"),
            )
        case "close":
            client.close()
        case "history":
            return client.history
        case "address":
            return client.address
        case "newId":
            return tallydb.new_id()
        case "openAccount":
            return client.open_account(r["account"], **terms)
        case "openNamedAccount":
            return client.open_named_account(r["name"], id=r.get("account"), **terms)
        case "account":
            return client.account(r["account"], at=at, effective_through=day, details=r.get("details", False))
        case "findAccount":
            return client.find_account(r["name"], at=at)
        case "accounts":
            return collect(client.accounts(r["prefix"]))
        case "freezeAccount":
            return client.freeze_account(r["account"], r["id"])
        case "unfreezeAccount":
            return client.unfreeze_account(r["account"], r["id"])
        case "closeAccount":
            return client.close_account(r["account"], r["id"], sweep_to=r.get("sweepTo"))
        case "setCreditLimit":
            return client.set_credit_limit(r["account"], r["id"], r["creditLimit"])
        case "setLimits":
            limits = {re.sub("([A-Z])", r"_\1", name).lower(): it for name, it in r["limits"].items()}
            return client.set_limits(r["account"], r["id"], tallydb.Limits(**limits))
        case "setMetadata":
            return client.set_metadata(r["account"], r["id"], r.get("metadata"))
        case "closePeriod":
            return client.close_period(r["id"], day)
        case "balances":
            staleness = timedelta(milliseconds=r["stalenessMs"]) if "stalenessMs" in r else None
            return client.balances(r["accounts"], at=at, effective_through=day, max_staleness=staleness)
        case "statement" | "statementPages":
            style = {"oldest_first": r.get("oldestFirst", False), "details": r.get("details", False)}
            day_before = date.fromisoformat(r["afterDay"]) if "afterDay" in r else None
            days = {"effective_after": day_before, "effective_through": day}
            read = client.statement if r["call"] == "statement" else client.statement_pages
            return collect(read(r["account"], after=after, through=through, **days, **style))
        case "changes":
            span = {"first_account": r.get("firstAccount"), "last_account": r.get("lastAccount")}
            start = {"cursor": r.get("cursor"), "since": moment(r.get("since"))}
            return follow(client.changes(**start, **span), r["untilId"])
        case "audit":
            return client.audit(
                at=at,
                prefix=r.get("prefix"),
                effective_through=day,
                digest=r.get("digest", False),
                group_by_depth=r.get("depth"),
            )
        case "transfer":
            return client.transfer(transfer(r["transfer"]))
        case "transferMany" if IS_ASYNC:
            return asyncio.gather(
                *(client.transfer(transfer(it)) for it in r["transfers"]), return_exceptions=True
            )
        case "transferMany":
            return client.transfer_many(map(transfer, r["transfers"]))
        case "transferAtomically":
            return client.transfer_atomically(map(transfer, r["transfers"]))
        case "transferInOrder":
            return client.transfer_in_order(map(transfer, r["transfers"]))
        case "taggedTransfers":
            return collect(client.tagged_transfers(r["label"]))
        case "taggedHolds":
            return collect(client.tagged_holds(r["label"]))
        case "findTransferByReference":
            return client.find_transfer_by_reference(r["reference"])
        case "findHoldByReference":
            return client.find_hold_by_reference(r["reference"])
        case "findTransfer":
            return client.find_transfer(r["payer"], r["id"])
        case "placeHold":
            return client.place_hold(transfer(r["transfer"]), timedelta(milliseconds=r["lifetimeMs"]))
        case "adjustHold":
            lifetime = timedelta(milliseconds=r["lifetimeMs"]) if "lifetimeMs" in r else None
            return client.adjust_hold(r["payer"], r["hold"], r["id"], lifetime=lifetime, **legs_if_given(r))
        case "captureHold":
            options = {key: r[key] for key in ("id", "final", "over", "force", "metadata") if key in r}
            options["effective_at"] = business_date(r)
            return client.capture_hold(r["payer"], r["hold"], **legs_if_given(r), **options)
        case "voidHold":
            return client.void_hold(r["payer"], r["hold"])
        case "findHold":
            return client.find_hold(r["payer"], r["hold"])
        case "holds":
            return collect(client.holds(r["account"]))
        case "keepPaying":
            return (pay_on_tasks if IS_ASYNC else pay_in_rounds)(
                client, r["pairs"], time.monotonic() + r["seconds"]
            )
        case other:
            raise NotImplementedError(other)


def collect(items):
    async def collect_async():
        return [item async for item in items]

    return collect_async() if IS_ASYNC else list(items)


def follow(pages, until_id):
    changes = []

    def is_last(page):
        changes.extend(page.changes)
        return any(change.id == until_id for change in page.changes)

    async def follow_async():
        async for page in pages:
            if is_last(page):
                return dataclasses.replace(page, changes=changes)

    return follow_async() if IS_ASYNC else dataclasses.replace(next(filter(is_last, pages)), changes=changes)


def payment(pair):
    return Transfer(tallydb.new_id(), [Leg(pair[0], -1), Leg(pair[1], 1)])


def pay_in_rounds(client, pairs, end):
    count = 0
    while time.monotonic() < end:
        count += len(client.transfer_many(map(payment, pairs)))
    return count


async def pay_on_tasks(client, pairs, end):
    async def pay(pair):
        count = 0
        while time.monotonic() < end:
            await client.transfer(payment(pair))
            count += 1
        return count

    return sum(await asyncio.gather(*map(pay, pairs)))


def to_json(value):
    if isinstance(value, tallydb.Error):
        return {"code": value.code, "detail": value.detail, "field": value.field}
    if isinstance(value, date):
        return value.isoformat()
    fields = {field.name: getattr(value, field.name) for field in dataclasses.fields(value)}
    return fields | ({"time": value.time} if hasattr(value, "time") else {})


async def answer(request):
    try:
        result = start(request) if IS_ASYNC else await asyncio.to_thread(start, request)
        reply = {"result": await result if inspect.isawaitable(result) else result}
    except tallydb.Error as error:
        reply = {"error": error}
    except Exception:
        traceback.print_exc()
        os._exit(1)
    print(json.dumps({"tag": request["tag"], **reply}, default=to_json), flush=True)


async def main():
    loop, lines = asyncio.get_running_loop(), asyncio.StreamReader(limit=1 << 26)
    loop.set_default_executor(ThreadPoolExecutor(256))
    await loop.connect_read_pipe(lambda: asyncio.StreamReaderProtocol(lines), sys.stdin)
    async with asyncio.TaskGroup() as tasks:
        async for line in lines:
            tasks.create_task(answer(json.loads(line)))


asyncio.run(main())
