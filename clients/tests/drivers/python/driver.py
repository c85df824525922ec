"""Runs the scenarios' calls through the Python library. ../../README.md describes a driver.

With the argument `async` it uses AsyncClient, and otherwise Client on many threads.
"""

import asyncio
import dataclasses
import inspect
import json
import os
import sys
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime, timedelta

import tallydb
from tallydb import Leg, Transfer

IS_ASYNC = sys.argv[1:] == ["async"]
current = None


def moment(value):
    return datetime.fromisoformat(value) if isinstance(value, str) else value


def legs(values):
    return [Leg(**value) for value in values]


def transfer(value):
    return Transfer(value["id"], legs(value["legs"]), metadata=value.get("metadata"))


def start(r):
    """Gives the call's result, or with AsyncClient something to wait for."""
    global current
    client = current and current.with_timeout(r["timeoutMs"] / 1000)
    at, after, through = (moment(r.get(name)) for name in ("at", "after", "through"))
    match r["call"]:
        case "connect":
            kind = tallydb.AsyncClient if IS_ASYNC else tallydb.Client
            silence = r["silenceTimeoutMs"] / 1000
            current = kind(
                r["addresses"], tls=r["tls"], ca=r["ca"], token=r["token"], silence_timeout=silence
            )
        case "close":
            client.close()
        case "address":
            return client.address
        case "newId":
            return tallydb.new_id()
        case "openAccount":
            return client.open_account(
                r["account"], currency=r["currency"], allow_negative=r["allowNegative"]
            )
        case "account":
            return client.account(r["account"], at=at)
        case "balances":
            return client.balances(r["accounts"], at=at)
        case "statement":
            return collect(client.statement(r["account"], after=after, through=through))
        case "audit":
            return client.audit(at=at)
        case "transfer":
            return client.transfer(transfer(r["transfer"]))
        case "findTransfer":
            return client.find_transfer(r["payer"], r["id"])
        case "placeHold":
            return client.place_hold(transfer(r["transfer"]), timedelta(milliseconds=r["lifetimeMs"]))
        case "captureHold":
            return client.capture_hold(r["payer"], r["hold"], legs=legs(r.get("legs", [])))
        case "voidHold":
            return client.void_hold(r["payer"], r["hold"])
        case "findHold":
            return client.find_hold(r["payer"], r["hold"])
        case "keepPaying":
            end = time.monotonic() + r["seconds"]
            payers = [payments(pair, end) for pair in r["pairs"]]
            return (pay_on_tasks if IS_ASYNC else pay_on_threads)(client, payers)
        case other:
            raise NotImplementedError(other)


def collect(items):
    async def collect_async():
        return [item async for item in items]

    return collect_async() if IS_ASYNC else list(items)


def payments(pair, end):
    while time.monotonic() < end:
        yield Transfer(tallydb.new_id(), [Leg(pair[0], -1), Leg(pair[1], 1)])


def pay_on_threads(client, payers):
    with ThreadPoolExecutor(len(payers)) as threads:
        return sum(threads.map(lambda payer: sum(1 for each in payer if client.transfer(each)), payers))


async def pay_on_tasks(client, payers):
    async def pay(payer):
        return sum([1 for each in payer if await client.transfer(each)])

    return sum(await asyncio.gather(*map(pay, payers)))


def to_json(value):
    if isinstance(value, tallydb.Error):
        return {"code": value.code, "detail": value.detail, "field": value.field}
    if isinstance(value, datetime):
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
