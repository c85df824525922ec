"""What psycopg sees. The arguments are a connection string and a node's HTTP address."""

import json
import sys
import threading
import time
import urllib.error
import urllib.request
from datetime import date, datetime, timedelta, timezone
from decimal import Decimal

import psycopg
from psycopg import errors
from psycopg.types.json import Jsonb

DSN, HTTP = sys.argv[1:]
LAST_ID = 2**64 - 1
ENDLESS = "SELECT max(a.value + b.value) FROM range(1000000) a, range(1000000000) b"


def pay(id, amount):
    legs = [{"account": 2, "amount": -amount}, {"account": 300, "amount": amount}]
    body = json.dumps({"id": id, "legs": legs}).encode()
    web = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    for _ in range(20):
        try:
            return int(json.load(web.open(f"http://{HTTP}/v1/transfers", body))["timestamp"])
        except urllib.error.HTTPError as error:
            assert error.code in (429, 503, 504), error
    raise TimeoutError(id)


def one(query, *parameters, **options):
    [(value,)] = db.execute(query, parameters or None, **options).fetchall()
    return value


def fails(error, query, *parameters):
    try:
        db.execute(query, parameters or None)
    except error:
        return
    raise AssertionError(f"{query} did not fail")


def balance():
    return one("SELECT balance FROM accounts WHERE id = %s", 300)


db = psycopg.connect(DSN, autocommit=True)

# Parameters and results are exact, as text and in binary, prepared or not.
for options in [{}, {"binary": True}, {"prepare": True}]:
    assert one("SELECT id FROM accounts WHERE id = %s", LAST_ID, **options) == LAST_ID
    assert one("SELECT id FROM accounts WHERE id = %s", str(LAST_ID), **options) == LAST_ID
    assert one("SELECT sum(balance) FROM accounts WHERE id > %s", 300, **options) == 2**64 - 2
    assert one("SELECT count(*) FROM accounts WHERE id <= %s", Decimal("1.5"), **options) == 1
    assert one("SELECT count(*) FROM accounts WHERE id > %s", -1, **options) == 7
    assert one("SELECT id FROM accounts ORDER BY id LIMIT %s", 1, **options) == 1
    assert one("SELECT amount FROM transfers WHERE id = %s", "funding", **options) == 1000
    assert one("SELECT %s + 1", 41, **options) == 42
    assert one("SELECT round(amount * %s, 2) FROM transfers WHERE payer = 1", Decimal("0.125"), **options) == 125
    assert one("SELECT amount / %s FROM transfers WHERE payer = 1", 16, **options) == Decimal("62.5")
    noon = datetime(2027, 1, 5, 12, tzinfo=timezone.utc)
    assert one("SELECT to_char(%s AT TIME ZONE %s, %s)", noon, "Asia/Tokyo", "HH24", **options) == "21"
    assert one("SELECT %s::date + 1", "2027-01-04", **options) == noon.date()
    assert one("SELECT %s - %s", noon, timedelta(days=1), **options).day == 4
    assert one("SELECT count(*) FROM entries WHERE time < %s", date(2020, 1, 1), **options) == 0
    now = datetime.now(timezone.utc)
    assert one("SELECT min(time) FROM entries WHERE time < %s", now, **options) < now
    assert one("SELECT replicas FROM ranges WHERE id = 1", **options) == [1]
    for ids, count in [([], 0), ([2, 3], 1), ([None, 2, LAST_ID], 2), (["1", "2"], 2), (range(3000), 5)]:
        for array in ["%s", "%s::numeric[]"] + ["%b"] * (ids != ["1", "2"] and ids != []):
            assert one(f"SELECT count(*) FROM accounts WHERE id = ANY({array})", list(ids), **options) == count
    assert one("SELECT count(*) FROM accounts WHERE id <> ALL(%s) AND id < %s", [1, 10], 20, **options) == 2
    assert one("SELECT 1 <> ALL(%s::int[])", None, **options) is None
    assert one("SELECT count(*) FROM transfers WHERE id = ANY(%s)", ["funding", 'a,"b\\'], **options) == 1
    assert one("SELECT %s = ANY(%s)", noon, [now, noon], **options)
    assert one("SELECT %s ->> 'id'", Jsonb({"id": LAST_ID * 10}), **options) == str(LAST_ID * 10)
    assert one("SELECT %b -> %s", Jsonb({"a": [1]}), "a", **options) == [1]

# A numeric parameter is never rounded, though it may be refused.
for form in ["%t", "%b"]:
    for exact in map(Decimal, ["0", "-0.050", "120000", "1E+20", "12345678.000000001", "0.1" + "0" * 30 + "1"]):
        assert one(f"SELECT {form}", exact) == exact
    for refused in map(Decimal, ["0.1" + "0" * 50 + "1", "NaN"]):
        fails(errors.DataError, f"SELECT 0.1 = {form}", refused)

# An array narrows a scan: the filter is given only the rows that it keeps.
plan = db.execute("EXPLAIN ANALYZE SELECT * FROM accounts WHERE id = ANY(%s)", [[1, 2, 10, LAST_ID]]).fetchall()
assert "(4/4)" in str(plan), plan

# A block sees one timestamp, and cannot be given another.
with db.transaction():
    assert balance() == 0
    first = pay("first", 5)
    assert balance() == 0
    assert one("SELECT count(*) FROM entries WHERE account = 300") == 0
    assert int(one("SHOW tallydb.snapshot")) < first
    fails(errors.ActiveSqlTransaction, f"SET tallydb.as_of = '{first}'")
    fails(errors.InFailedSqlTransaction, "SELECT 1")
assert balance() == 5

# A setting ends with its block if it is local, or rolled back.
with db.transaction():
    db.execute(f"SET LOCAL tallydb.as_of = '{first - 1}'")
    assert balance() == 0
with db.transaction(force_rollback=True):
    db.execute(f"SET tallydb.as_of = '{first - 1}'")
assert balance() == 5

# A prepared statement is not tied to the moment at which it was prepared.
for paid in range(6, 9):
    pay(f"up-to-{paid}", 1)
    assert one("SELECT balance FROM accounts WHERE id = %s", 300, prepare=True) == paid

# A cursor sees the moment at which it was declared, and ends with its block.
with db.transaction():
    for binary in [False, True]:
        with db.cursor("ids", binary=binary) as cursor:
            cursor.execute("SELECT id FROM accounts WHERE id <> ALL(%s) ORDER BY id", [[1]])
            assert (cursor.fetchone(), cursor.fetchmany(2)) == ((2,), [(10,), (11,)])
            assert (len(cursor.fetchall()), cursor.fetchall()) == (3, [])
with db.transaction():
    db.execute("DECLARE early CURSOR FOR SELECT count(*) FROM transfers WHERE id = 'late'")
    pay("late", 1)
    assert one("FETCH NEXT FROM early") == 0
    db.execute("DECLARE long CURSOR FOR SELECT value FROM range(1000000000000)")
    fetched = [db.execute("FETCH 5000 FROM long").fetchall() for _ in range(4)]
    assert sum(fetched, []) == [(it,) for it in range(20000)]
    fails(errors.FeatureNotSupported, "FETCH BACKWARD 1 FROM long")
fails(errors.InvalidCursorName, "FETCH 1 FROM early")
fails(errors.NoActiveSqlTransaction, "DECLARE loose CURSOR FOR SELECT 1")

# A savepoint undoes an error and settings, but not the choice of a moment.
with db.transaction():
    db.execute("SAVEPOINT a; SET statement_timeout = 9000")
    fails(errors.UndefinedTable, "SELECT * FROM nowhere")
    db.execute("ROLLBACK TO a")
    assert one("SHOW statement_timeout") == "0"
    db.execute(f"SET tallydb.as_of = '{first - 1}'")
    assert balance() == 0
    fails(errors.ActiveSqlTransaction, "ROLLBACK TO a")

# The driver is told of a change of time zone, and of its undoing.
with db.transaction(force_rollback=True):
    db.execute("SET timezone = 'Asia/Tokyo'")
    assert one("SELECT %s", noon, binary=True).hour == 21
    assert one("SELECT %s::timestamp", noon, prepare=True).hour == 21
    assert one("SELECT %s::timestamptz", "2027-01-01 09:00").hour == 9
    assert one("SELECT count(*) FROM (SELECT timestamptz '2027-01-01' AS t) day WHERE t = %s", "2027-01-01") == 1
assert one("SELECT %s::timestamp", noon, prepare=True).hour == one("SELECT %s", noon, binary=True).hour == 12
assert one("SELECT %s::timestamp", "2027-01-01 09:00:00.1234567").microsecond == 123457

# Rows come while the query is still running, and it can be cancelled then, or before any come.
rows = db.cursor().stream("SELECT value FROM range(1000000000000)")
assert next(rows) == (0,)
db.cancel()
try:
    assert sum(1 for _ in rows) is None
except errors.QueryCanceled:
    pass


def keep_cancelling():
    while not cancelled:
        time.sleep(0.3)
        db.cancel()


cancelled = False
canceller = threading.Thread(target=keep_cancelling)
canceller.start()
fails(errors.QueryCanceled, ENDLESS)
cancelled = True
canceller.join()

db.execute("SET statement_timeout = 300")
fails(errors.QueryCanceled, ENDLESS)
db.execute("RESET statement_timeout")

fails(errors.ReadOnlySqlTransaction, "UPDATE accounts SET balance = 0")
fails(errors.UndefinedTable, "SELECT * FROM nowhere")
assert balance() == 9

# A block's first query fixes its timestamp, even if it reads no table.
with db.transaction():
    one("SELECT now()")
    pay("last", 1)
    assert balance() == 9
assert balance() == 10
