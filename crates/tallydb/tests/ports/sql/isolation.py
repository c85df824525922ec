"""Asks for each isolation level in every way. The arguments are a connection string and a node's HTTP address."""

import itertools
import json
import sys
import urllib.error
import urllib.request
from collections.abc import Iterator
from typing import Any

import psycopg
from psycopg import errors

DSN, HTTP = sys.argv[1:]
BALANCE = "SELECT balance FROM accounts WHERE id = 300"
# Each has the options of a login, and messages that leave a block open at the level that stands for {}.
WAYS = [
    ("", ["BEGIN ISOLATION LEVEL {}"]),
    ("", ["START TRANSACTION READ ONLY, ISOLATION LEVEL {}"]),
    ("", ["BEGIN", "BEGIN ISOLATION LEVEL {}"]),
    ("", ["BEGIN", "SET TRANSACTION ISOLATION LEVEL {} READ ONLY", "SET TRANSACTION READ ONLY", "RESET ALL"]),
    ("", ["BEGIN", "SELECT 1", "SET TRANSACTION ISOLATION LEVEL {}"]),
    ("", ["BEGIN", "SET transaction_isolation = '{}'"]),
    ("", ["BEGIN", "SET LOCAL transaction_isolation TO '{}'"]),
    ("", ["SET TRANSACTION ISOLATION LEVEL {}; BEGIN"]),
    ("", ["SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL {}", "BEGIN", "COMMIT", "BEGIN READ ONLY"]),
    ("", ["SET default_transaction_isolation = '{}'", "BEGIN", "RESET default_transaction_isolation"]),
    ("-c default_transaction_isolation={}", ["BEGIN"]),
    ("-c default_transaction_isolation={}", ["SET default_transaction_isolation = serializable", "RESET ALL", "BEGIN"]),
    ("-c transaction_isolation={}", ["BEGIN"]),
]
# After these, a block is one snapshot.
PLAIN = [
    ["BEGIN"],
    ["BEGIN ISOLATION LEVEL READ COMMITTED", "COMMIT", "BEGIN"],
    ["BEGIN", "SET default_transaction_isolation = 'read committed'"],
    ["BEGIN", "SET default_transaction_isolation = 'read committed'", "ROLLBACK", "BEGIN"],
    ["SET default_transaction_isolation = 'read committed'", "DISCARD ALL", "BEGIN"],
    ["SET default_transaction_isolation = 'read committed'", "BEGIN ISOLATION LEVEL SERIALIZABLE"],
]
ids = itertools.count()


def pay() -> str:
    """Pays 1 to account 300, and returns the timestamp."""
    legs = [{"account": 1, "amount": -1}, {"account": 300, "amount": 1}]
    body = json.dumps({"id": f"pay-{next(ids)}", "legs": legs}).encode()
    web = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    while True:
        try:
            return str(json.load(web.open(f"http://{HTTP}/v1/transfers", body))["timestamp"])
        except urllib.error.HTTPError as error:
            assert error.code in (429, 503, 504), error


def session(*messages: str, options: str = "") -> psycopg.Connection[Any]:
    db = psycopg.connect(DSN, autocommit=True, options=options)
    for message in messages:
        db.execute(message)
    return db


def one(db: psycopg.Connection[Any], query: str) -> Any:
    return db.execute(query).fetchall()[0][0]


def gain(db: psycopg.Connection[Any]) -> int:
    """How much of a payment between two queries the second sees."""
    before = one(db, BALANCE)
    pay()
    return int(one(db, BALANCE) - before)


def check_level(db: psycopg.Connection[Any], level: str) -> Iterator[str]:
    told = [one(db, it) for it in ("SHOW transaction_isolation", "SELECT current_setting('transaction_isolation')")]
    if told != [level] * 2:
        yield f"the level is told as {told}"
    if (seen := gain(db)) != ("committed" in level):
        yield f"the second query saw {seen} payments"


def check_ways() -> Iterator[str]:
    for (options, messages), level in itertools.product(WAYS, ["read committed", "repeatable read"]):
        asked = [it.format(level.upper()) for it in messages]
        with session(*asked, options=options.format(level.replace(" ", r"\ "))) as db:
            yield from (f"after {options} {asked}, {it}" for it in check_level(db, level))
    for messages in PLAIN:
        with session(*messages) as db:
            yield from (f"after {messages}, {it}" for it in check_level(db, "serializable"))
    with session("BEGIN ISOLATION LEVEL READ UNCOMMITTED") as db:
        yield from check_level(db, "read uncommitted")


def check_default() -> None:
    """This is how JDBC asks for it."""
    query = "SELECT setting FROM pg_catalog.pg_settings WHERE name='default_transaction_isolation'"
    with session("SET default_transaction_isolation = 'read committed'") as db:
        assert one(db, query) == "read committed"


def check_cursors() -> None:
    with session("BEGIN ISOLATION LEVEL READ COMMITTED", f"DECLARE early CURSOR FOR {BALANCE}") as db:
        before = one(db, BALANCE)
        assert gain(db) == 1
        assert one(db, "FETCH NEXT FROM early") == before


def check_as_of() -> None:
    with session(f"SET tallydb.as_of = {pay()}", "BEGIN ISOLATION LEVEL READ COMMITTED") as db:
        then = one(db, BALANCE)
        assert gain(db) == 0
        db.execute("RESET tallydb.as_of")
        assert one(db, BALANCE) == then + 1


def check_statements_sent_together() -> None:
    for level, count in [("REPEATABLE READ", 1), ("READ COMMITTED", 2)]:
        with session(f"SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL {level}") as db:
            results = db.execute("SHOW tallydb.snapshot; SHOW tallydb.snapshot")
            first = results.fetchone()
            results.nextset()
            assert len({first, results.fetchone()}) == count
            assert gain(db) == 1


def check_refusals() -> None:
    too_late = errors.ActiveSqlTransaction
    for refusal, messages in [
        (too_late, ["BEGIN ISOLATION LEVEL READ COMMITTED", BALANCE, "SET TRANSACTION ISOLATION LEVEL SERIALIZABLE"]),
        (too_late, ["BEGIN ISOLATION LEVEL REPEATABLE READ", BALANCE, "SET transaction_isolation = 'read committed'"]),
        (errors.InvalidParameterValue, ["SET default_transaction_isolation = 'read_committed'"]),
        (errors.FeatureNotSupported, ["BEGIN", "SELECT set_config('transaction_isolation', 'read committed', true)"]),
    ]:
        try:
            session(*messages).close()
        except refusal:
            continue
        raise AssertionError(f"{messages} were accepted")
    with session() as db:
        warnings: list[str | None] = []
        db.add_notice_handler(lambda notice: warnings.append(notice.sqlstate))
        db.execute("SET TRANSACTION ISOLATION LEVEL READ COMMITTED")
        assert warnings == ["25P01"], warnings


if problems := "\n".join(check_ways()):
    sys.exit(problems)
check_default()
check_cursors()
check_as_of()
check_statements_sent_together()
check_refusals()
