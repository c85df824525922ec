"""Sends random writes, and holds SQL, the feed and the archive's files to what HTTP says of them.
Arguments: a node's HTTP port, its SQL port, and the archive's history folder."""

import json
import sys
import time
from collections import Counter
from datetime import UTC, date, datetime, timedelta
from pathlib import Path
from typing import Any

import duckdb
import psycopg
from writes import Http, Json, write

http, history = Http(sys.argv[1]), Path(sys.argv[3])
sql = psycopg.connect(f"postgresql://auditor@{sys.argv[2]}/tallydb", autocommit=True)


def rows(cursor: Any) -> list[Json]:
    names = [column[0] for column in cursor.description]
    return [dict(zip(names, row, strict=True)) for row in cursor.fetchall()]


def text(value: Any) -> str:
    return json.dumps(value, sort_keys=True) if isinstance(value, dict | list) else str(value)


def assert_same(what: str, found: list[Json], wanted: list[Json]) -> None:
    """The order of rows does not count. Nor does the type of a number, or whether a field is null or left out."""
    ours, theirs = (
        Counter(text({name: text(it).replace(" ", "") for name, it in row.items() if it is not None}) for row in side)
        for side in (found, wanted)
    )
    assert theirs, f"{what}: there is nothing to compare"
    assert ours == theirs, f"{what} has {sorted(ours - theirs)[:2]}, and lacks {sorted(theirs - ours)[:2]}"


def only(row: Json, names: str) -> Json:
    return {name: row.get(name) for name in names.split()}


def moment(nanos: str | None) -> datetime | None:
    return None if nanos is None else datetime.fromtimestamp(0, UTC) + timedelta(microseconds=int(nanos) // 1000)


def debit(legs: list[Json], account: str) -> int:
    return -sum(min(int(leg["amount"]), 0) for leg in legs if leg["account"] == account)


def look_up(kind: str) -> list[Json]:
    keys = {(answer["payer"], body["id"]) for _, body, answer in answered if "payer" in answer}
    found = (http(f"accounts/{payer}/{kind}/{id}") for payer, id in sorted(keys))
    return [it for it in found if it.get("code") != "not_found"]


def check_answers() -> None:
    """A look-up says what the write was answered, and has what was sent."""
    by_id = {"hold": {it["id"]: it for it in holds}, "transfer": {it["id"]: it for it in transfers}}
    fed = {it.get("id") for it in feed}
    for kind, body, answer in answered:
        found = by_id["hold" if kind == "hold" else "transfer"].get(body["id"], {})
        if kind == "closing" and answer["status"] == "committed" and body["id"] not in fed:
            assert not found, f"the closing of a closed account is {found}"
            seen["needless closing"] += 1
        elif kind not in ("void", "capture", "adjustment", "change"):
            outcome = "timestamp reason account amount payer"
            assert_same(kind, [only(found, outcome)], [only(answer, outcome)])
            if kind == "closing":
                assert debit(found["legs"], found["payer"]) == int(answer.get("amount", 0)), found
            elif kind != "named capture":
                sent = "metadata reference reverses tags force up_to"
                assert_same(kind, [only(found, sent)], [only(body, sent)])
        seen[f"{kind}, declined" if "reason" in answer else kind] += 1


def business_date(it: Json) -> date:
    return date(1970, 1, 1) + timedelta(days=int(it.get("effective_at") or it["timestamp"]) // (86_400 * 10**9))


def principal(it: Json) -> Json:
    """What it takes from its payer, unless it is in several currencies."""
    currencies = {leg["currency"] for leg in it["legs"]} or {accounts[it["payer"]]["currency"]}
    if len(currencies) > 1:
        return {}
    return {"currency": currencies.pop(), "amount": debit(it["legs"], it["payer"])}


def shared_columns(it: Json) -> Json:
    return only(it | principal(it), "payer id status reason metadata timestamp reference currency") | {
        "amount": principal(it).get("amount"),
        "legs": len(it["legs"]),
        "time": moment(it["timestamp"]),
        "reverses_payer": it.get("reverses", {}).get("payer"),
        "reverses_id": it.get("reverses", {}).get("id"),
    }


def transfer_row(it: Json) -> Json:
    batch = [body["id"] for kind, body, to in answered if kind == "atomic" and to["timestamp"] == it["timestamp"]]
    own = {
        "declined_account": it.get("account"),
        "effective_at": moment(it.get("effective_at")),
        "business_date": business_date(it),
        "position": batch.index(it["id"]) if it["id"] in batch else 0,
        "force": "force" in it,
        "up_to": "up_to" in it,
    }
    return shared_columns(it) | only(it, "hold tags") | own


def hold_row(it: Json) -> Json:
    times = {name: moment(it.get(f"{name}_at")) for name in ("expires", "ended", "adjusted")}
    captured = debit(it["captured"], it["payer"]) if it["captures"] and principal(it) else None
    return shared_columns(it) | times | {"captured": captured}


def check_sql() -> None:
    tagged = [transfer_row(it) | {"tag": tag} for it in committed for tag in it.get("tags", [])]
    tagged_holds = [
        only(hold_row(it), "payer id timestamp time") | {"tag": tag} for it in placed for tag in it.get("tags", [])
    ]
    referenced = [transfer_row(it) for it in committed if "reference" in it]
    references = ", ".join(repr(it["reference"]) for it in referenced)
    for source, wanted in {
        "transfers": [transfer_row(it) for it in listed],
        f"transfers WHERE status = 'committed' AND reference IN ({references})": referenced,
        "tagged_transfers": tagged,
        "tagged_transfers WHERE tag IN ('a', 'b', 'c')": tagged,
        "holds": [hold_row(it) for it in holds],
        "hold_legs": [only(it, "payer id") | leg for it in holds for leg in it["legs"]],
        "tagged_holds": tagged_holds,
        "tagged_holds WHERE tag IN ('a', 'b', 'c')": tagged_holds,
        "accounts": [{"block_debits": False} | it | {"timestamp": None} for it in accounts.values()],
    }.items():
        assert_same(source[:40], rows(sql.execute(f"SELECT * FROM {source}")), wanted)
    dated = [only(it, ENTRY) | {"business_date": business_date(it)} for it in entries]
    assert_same("entries", rows(sql.execute(f"SELECT business_date, {ENTRY_COLUMNS} FROM entries")), dated)


def check_statements() -> None:
    details = "payer id timestamp metadata reference effective_at legs reverses hold tags"
    legs = [only(it, details) | leg for it in committed for leg in it["legs"] if int(leg["amount"])]
    assert_same("statements", [it | {"balance": None} for it in entries], legs)


def check_feed() -> None:
    unfed = dict.fromkeys(["kind", "final", "status", "amount"])
    fed = [{"legs": []} | it | unfed for it in feed if it["kind"] == "transfer"]
    assert_same("the feed's transfers", fed, [it | unfed for it in committed])

    held: dict[str, Json] = {}
    opened: dict[str, Json] = {}
    states = {"account_frozen": "frozen", "account_unfrozen": "open", "account_closed": "closed"}
    for it in feed:
        match it["kind"]:
            case "hold":
                held[it["id"]] = it | {"kind": None, "status": "held", "captures": []}
            case "hold_adjusted":
                held[it["hold"]] |= only(it, "legs expires_at") | {"adjusted_at": it["timestamp"]}
            case "void":
                copied = "payer legs metadata reference reverses tags"
                assert only(it, copied) == only(held[it["id"]], copied), it
                held[it["id"]] |= {"status": "voided", "ended_at": it["timestamp"]}
            case "transfer":
                for leg in it.get("legs", []):
                    opened[leg["account"]]["balance"] += int(leg["amount"])
                if "hold" in it:
                    held[it["hold"]]["captures"].append(only({"legs": []} | it, "id timestamp legs"))
                if it.get("final"):
                    held[it["hold"]] |= {"status": "captured", "ended_at": it["timestamp"]}
            case "account_opened":
                opened[it["account"]] = {"id": it["account"], "state": "open", "credit_limit": 0, "balance": 0} | it
            case "credit_limit_set" | "metadata_set":
                opened[it["account"]] |= only(it, it["kind"].removesuffix("_set"))
            case "period_closed":
                assert it["through"] == http("periods")["closed_through"]
            case kind:
                opened[it["account"]]["state"] = states[kind]
    for it in held.values():
        if it["status"] == "held" and int(it["expires_at"]) <= int(holds[0]["as_of"]):
            it |= {"status": "expired", "ended_at": it["expires_at"]}
    assert_same("the feed's holds", list(held.values()), [it | {"as_of": None, "captured": None} for it in placed])
    fields = "id state credit_limit balance currency allow_negative name metadata"
    assert_same("the feed's accounts", *([only(it, fields) for it in side.values()] for side in (opened, accounts)))


def check_archive() -> None:
    files = f"read_parquet('{history}/*/*.parquet') WHERE part = 'history'"
    last, deadline = max(int(it["timestamp"]) for it in listed), time.monotonic() + 300
    while not (any(history.glob("*/*.parquet")) and duckdb.execute(f"FROM {files} AND timestamp >= {last}").fetchall()):
        assert time.monotonic() < deadline, "the history was not archived"
        time.sleep(0.2)
    fields = "payer id timestamp status reason metadata reference reverses_payer reverses_id"
    found = duckdb.execute(f"SELECT {', '.join(fields.split())}, effective_at FROM {files} AND kind = 'transfer'")
    wanted = [only(transfer_row(it), fields) | only(it, "effective_at") for it in listed]
    assert_same("the archive's transfers", rows(found), wanted)
    found = duckdb.execute(f"SELECT {ENTRY_COLUMNS} FROM {files} AND account IS NOT NULL AND amount <> 0")
    assert_same("the archive's entries", rows(found), [only(it, ENTRY) for it in entries])


ENTRY = "account payer id currency amount balance timestamp"
ENTRY_COLUMNS = ", ".join(ENTRY.split())

answered = write(http)
transfers, holds, feed = look_up("transfers"), look_up("holds"), http("changes?limit=10000")["changes"]
committed, placed = ([it for it in side if "reason" not in it] for side in (transfers, holds))
# Only a look-up has a capture that was declined.
listed = [it for it in transfers if "reason" not in it or "hold" not in it]
ids = [it["account"] for it in feed if it["kind"] == "account_opened"]
accounts = {id: http(f"accounts/{id}?details=true") for id in ids}
entries = [
    entry | {"account": id, "currency": accounts[id]["currency"]}
    for id in ids
    for entry in http(f"accounts/{id}/entries?details=true&limit=1000")["entries"]
]
seen: Counter[str] = Counter()
failures = []
for check in check_answers, check_sql, check_statements, check_feed, check_archive:
    try:
        check()
    except AssertionError as failure:
        failures.append(str(failure))
assert not failures, "\n".join(failures)
KINDS = "transfer,sweep,atomic,ordered,hold,void,capture,named capture,adjustment,change,closing".split(",")
assert seen["needless closing"] and all(seen[kind] and seen[f"{kind}, declined"] for kind in KINDS), seen
