"""Auditors' own tools, each with its default settings.

The arguments are the port's URL, and any names of tools to run alone. What a tool reads is compared
with what plain psycopg reads, which compare.py in turn compares with PostgreSQL.
"""

import asyncio
import csv
import io
import os
import subprocess
import sys
import tempfile
import traceback
from concurrent.futures import ProcessPoolExecutor
from decimal import Decimal
from pathlib import Path

import psycopg

URL = sys.argv[1]
LAST_ID = 2**64 - 1
TABLES = ["accounts", "actions", "entries", "hold_legs", "holds", "nodes", "ranges"]
TABLES += ["tagged_holds", "tagged_transfers", "transfers"]
ENTRIES = "SELECT * FROM entries ORDER BY timestamp, account"


def rows(query):
    with psycopg.connect(URL) as db:
        found = db.execute(query).fetchall()
    assert found, query
    return found


def columns(table):
    with psycopg.connect(URL) as db:
        return [it.name for it in db.execute(f"SELECT * FROM {table} LIMIT 0").description]


def same(got, wanted):
    got = [tuple(row) for row in got]
    assert got == wanted, f"{got}\nis not\n{wanted}"


def try_sqlalchemy(driver="postgresql"):
    import sqlalchemy as sa

    engine = sa.create_engine(URL.replace("postgresql", driver, 1))
    books = sa.MetaData()
    books.reflect(engine, views=True)
    assert set(TABLES) <= set(books.tables), books.tables
    for table in TABLES:
        assert books.tables[table].columns.keys() == columns(table)
    entries = sa.Table("entries", sa.MetaData(), autoload_with=engine)
    assert isinstance(entries.c.amount.type, sa.Numeric) and entries.c.time.type.timezone
    assert not entries.c.amount.nullable and books.tables["transfers"].c.reason.nullable
    inspector = sa.inspect(engine)
    assert inspector.has_table("accounts") and not inspector.has_table("nowhere")
    assert "public" in inspector.get_schema_names()

    ordered = sa.select(entries).order_by(entries.c.timestamp, entries.c.account)
    total = sa.select(sa.func.sum(entries.c.amount)).where(entries.c.account.in_([Decimal(2), Decimal(LAST_ID)]))
    with engine.connect() as db:
        same(db.execute(ordered), rows(ENTRIES))
        same(db.execute(ordered.limit(2).offset(1)), rows(ENTRIES)[1:3])
        same(db.execute(ordered.execution_options(yield_per=2)), rows(ENTRIES))
        same(db.execute(total), rows(f"SELECT sum(amount) FROM entries WHERE account IN (2, {LAST_ID})"))


def try_sqlalchemy_with_psycopg2():
    try_sqlalchemy("postgresql+psycopg2")


def try_pandas():
    import pandas

    def exact(frame):
        return frame[["id", "timestamp", "time"]].sort_values(["timestamp", "id"]).itertuples(index=False)

    wanted = rows("SELECT id, timestamp, time FROM entries ORDER BY timestamp, id")
    same(exact(pandas.read_sql("entries", URL)), wanted)
    same(exact(pandas.read_sql_table("entries", URL)), wanted)
    same(exact(pandas.read_sql(ENTRIES, URL)), wanted)
    # Unless told not to, pandas makes floats of all numerics, from any server.
    same(pandas.read_sql(ENTRIES, URL, coerce_float=False).itertuples(index=False), rows(ENTRIES))
    paid = pandas.read_sql("SELECT amount FROM transfers WHERE id = %(id)s", URL, params={"id": "funding"})
    assert paid.amount.tolist() == [1000]


def try_asyncpg():
    import asyncpg

    async def read(pool, ids):
        async with pool.acquire() as db:
            for array in ["$1", "$1::numeric[]"]:
                found = await db.fetch(f"SELECT id FROM accounts WHERE id = ANY({array}) ORDER BY id", ids)
                same(found, [(it,) for it in ids])
            assert await db.fetchval("SELECT amount FROM transfers WHERE id = ANY($1)", ["funding", "no"]) == 1000
            # Its cursor is a portal, which has its moment once it is bound.
            async with db.transaction():
                await db.cursor("SELECT 1")
                try:
                    await db.execute("SET tallydb.as_of = 1")
                    raise AssertionError("the block had no moment")
                except asyncpg.ActiveSQLTransactionError:
                    pass
            async with db.transaction(), db.transaction():
                same([row async for row in db.cursor(ENTRIES, prefetch=2)], wanted)
            copied = io.BytesIO()
            await db.copy_from_table("accounts", columns=["id"], output=copied, format="csv")
            assert str(LAST_ID).encode() in copied.getvalue().split()

    async def main():
        async with asyncpg.create_pool(URL) as pool:
            await asyncio.gather(*(read(pool, ids) for ids in [[1, 2], [2, LAST_ID], []] * 4))

    wanted = rows(ENTRIES)
    asyncio.run(main())


def try_duckdb():
    import duckdb
    import duckdb_extension_postgres_scanner as scanner

    db = duckdb.connect()
    [extension] = Path(scanner.__file__).parent.glob("**/*.duckdb_extension")
    db.load_extension(str(extension))
    db.sql(f"ATTACH '{URL}' AS books (TYPE postgres)")
    listed = {row[2] for row in db.sql("SHOW ALL TABLES").fetchall()}
    assert set(TABLES) <= listed, listed
    for query in [
        ENTRIES,
        "SELECT * FROM accounts ORDER BY id",
        "SELECT * FROM transfers ORDER BY timestamp",
        "SELECT count(*) FROM entries",
        "SELECT id, replicas FROM ranges ORDER BY id",
        f"SELECT id, balance FROM accounts WHERE id IN (2, {LAST_ID}) AND state = 'open' ORDER BY id",
        "SELECT id FROM transfers WHERE id > 'b' AND time > '2020-01-01' ORDER BY id LIMIT 2",
    ]:
        same(db.sql(query.replace("FROM ", "FROM books.")).fetchall(), rows(query))
    same(db.sql(f"FROM postgres_query('books', '{ENTRIES}')").fetchall(), rows(ENTRIES))


def try_polars():
    import polars

    # From any server, connectorx fails on a numeric over 7.9e18.
    smaller = "SELECT * FROM entries WHERE abs(amount) < 1e18 ORDER BY timestamp, account"
    same(polars.read_database_uri(smaller, URL).rows(), rows(smaller))
    # ADBC gives numerics as text.
    read = polars.read_database_uri("SELECT account, timestamp FROM entries ORDER BY 1, 2", URL, engine="adbc")
    same(read.rows(), rows("SELECT account::text AS id, timestamp FROM entries ORDER BY account, 2"))
    with psycopg.connect(URL) as db:
        same(polars.read_database(ENTRIES, db).rows(), rows(ENTRIES))


def try_pgcli():
    from pgcli.pgexecute import PGExecute

    with tempfile.TemporaryDirectory() as home:
        command = [Path(sys.executable).with_name("pgcli"), URL]
        typed = "SELECT max(id), to_timestamp(0) FROM accounts;\n\\dt\n\\d entries\n"
        # It sets the session's time zone to the machine's.
        settings = {"HOME": home, "XDG_CONFIG_HOME": home, "TZ": "Europe/Paris", "PAGER": "cat"}
        shown = subprocess.run(command, input=typed, text=True, capture_output=True, env=os.environ | settings)
    for wanted in [str(LAST_ID), "01:00:00+01", "transfers", "timestamp with time zone"]:
        assert wanted in shown.stdout and "Traceback" not in shown.stderr, shown.stdout + shown.stderr

    # What its completion asks for, in a thread whose failure would not show above.
    db = PGExecute(dsn=URL)
    assert "public" in db.search_path() and "public" in db.schemata() and "tallydb" in db.databases()
    assert ("public", "entries") in list(db.tables()) and ("public", "holds") in list(db.views())
    assert [it[2] for it in db.table_columns() if it[1] == "entries"] == columns("entries")
    assert [it[2] for it in db.view_columns() if it[1] == "holds"] == columns("holds")
    for listing in [db.foreignkeys, db.datatypes, db.functions]:
        list(listing())


def try_psql():
    def psql(*arguments):
        command = ["psql", "-XAtq", "--set=ON_ERROR_STOP=1", URL, *arguments]
        return subprocess.run(command, check=True, text=True, stdout=subprocess.PIPE).stdout

    wanted = [tuple(line.split("|")) for line in psql("-c", ENTRIES).splitlines()]
    with tempfile.NamedTemporaryFile("r") as file:
        psql("-c", f"\\copy ({ENTRIES}) TO '{file.name}' CSV HEADER")
        same(csv.reader(file), [tuple(columns("entries"))] + wanted)
    copied = psql("-c", "\\copy entries TO STDOUT").splitlines()
    same(sorted(line.split("\t") for line in copied), sorted(wanted))
    assert psql("--set=FETCH_COUNT=2", "-c", ENTRIES) == psql("-c", ENTRIES)


def failure(name):
    try:
        globals()[f"try_{name}"]()
    except Exception:
        return f"--- {name}\n{traceback.format_exc(limit=4)}"
    return None


if __name__ == "__main__":
    names = sys.argv[2:] or [it.removeprefix("try_") for it in list(globals()) if it.startswith("try_")]
    with ProcessPoolExecutor(4) as pool:
        sys.exit("\n".join(filter(None, pool.map(failure, names))) or None)
