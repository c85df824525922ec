"""Reads the books from a real PostgreSQL, through postgres_fdw. The argument is the port's connection string.

That database sorts as English does, and not by code point. It sends what it can of a query to TallyDB, and
trusts the answer. So each query must give what it gives on local copies of the tables.
"""

import sys

import psycopg
from compare import postgres

JOINED = "SELECT line, balance FROM bank JOIN books.accounts ON id = account ORDER BY line"
ANSWERS = {
    JOINED: [(1, 1000), (2, 0)],
    "SELECT line, (SELECT balance FROM books.accounts WHERE id = account) FROM bank ORDER BY 1": [(1, 1000), (2, 0)],
    "SELECT currency, sum(balance), count(*) FROM books.accounts GROUP BY 1": [("USD", 0, 11)],
    "SELECT id, amount FROM books.entries WHERE account = 2 AND business_date > '2020-01-01'": [("funding", 1000)],
    "SELECT id FROM books.accounts ORDER BY id DESC LIMIT 1": [(300,)],
    "SELECT count(*) FROM books.holds": [(8,)],
}
# For each column of text, `c`, of each table, `t`.
OF_TEXT = [
    "SELECT {c} FROM {t} ORDER BY 1",
    "SELECT {c} FROM {t} ORDER BY 1 DESC LIMIT 3",
    "SELECT min({c}), max({c}), count(*) FILTER (WHERE {c} > 'b') FROM {t}",
    "SELECT {c} FROM {t} JOIN words ON {c} = word ORDER BY 1",
]
# What PostgreSQL sends in a spelling of its own, or computes by the column's collation.
VALUES = [
    *(f"reference {it} 'éC%'" for it in ("LIKE", "NOT LIKE", "ILIKE", "NOT ILIKE")),
    "reference LIKE 'card!-%' ESCAPE '!'",
    "reference ILIKE 'sepa_1'",
    "lower(reference)",
    "upper(reference)",
    "substring(reference FROM 2 FOR 3)",
    "substring(reference, 2)",
    "position('a' IN reference)",
    "left(reference, 2) || right(id, 1)",
    "trim(LEADING 'c' FROM reference)",
    "char_length(reference) % 2",
    "reference IN ('card-1', 'Zoë')",
    "reference IS DISTINCT FROM 'Zoë'",
    "CASE WHEN amount > 3 THEN reference ELSE id || '.' END",
    "-amount",
    "round(amount / 3, 2)",
    "mod(amount, 3)",
    "amount::bigint",
    "legs * 1.5::float8",
    "extract(year FROM business_date)",
    "date_part('dow', business_date)",
    "business_date + 1",
    "business_date + interval '1 month'",
    "date_trunc('month', time AT TIME ZONE 'Europe/Paris')",
    "time > '2020-01-01'",
    "force IS NOT TRUE",
]
OF_VALUE = [
    "SELECT {v}, count(*) FROM transfers WHERE payer = 20 GROUP BY 1 ORDER BY 1",
    "SELECT {v} FROM transfers WHERE payer = 20 ORDER BY 1",
    "SELECT count(DISTINCT {v}), count(*) FILTER (WHERE ({v}) IS NULL) FROM transfers WHERE payer = 20",
]


def answer(db: psycopg.Connection, schema: str, query: str) -> object:
    db.execute(f"SET search_path = {schema}, public")
    try:
        return db.execute(query).fetchall()
    except psycopg.Error as error:
        return error


ours = dict(word.split("=") for word in sys.argv[1].split())
with postgres("--locale-provider=icu", "--icu-locale=en-US") as db:
    db.execute(f"""
        CREATE EXTENSION postgres_fdw;
        CREATE SERVER ledger FOREIGN DATA WRAPPER postgres_fdw
            OPTIONS (host '{ours["host"]}', port '{ours["port"]}', dbname 'tallydb');
        CREATE USER MAPPING FOR test SERVER ledger OPTIONS (user 'auditor');
        CREATE SCHEMA books;
        CREATE SCHEMA copies;
        IMPORT FOREIGN SCHEMA public FROM SERVER ledger INTO books;
        CREATE TABLE bank (line, account) AS VALUES (1, 2::numeric), (2, 300);
        CREATE TABLE words (word) AS VALUES ('card-1'), ('SEPA-1'), ('Zoë'), ('apple'), ('Éclair'), ('éclat');
        SET enable_hashjoin = off
    """)
    for query, wanted in ANSWERS.items():
        got = db.execute(query).fetchall()
        assert got == wanted, (query, got)

    texts = db.execute("""SELECT table_name, column_name, collation_name FROM information_schema.columns
                          WHERE table_schema = 'books' AND data_type IN ('text', 'character varying')""").fetchall()
    problems = [f"{table}.{column} has the collation {name}" for table, column, name in texts if name != "C"]
    queries = [it.format(t=table, c=column) for table, column, _ in texts for it in OF_TEXT]
    queries += [it.format(v=value) for value in VALUES for it in OF_VALUE]
    # One snapshot spares each query the wait for its own.
    with db.transaction():
        for table in {it[0] for it in texts}:
            db.execute(f"CREATE TABLE copies.{table} AS TABLE books.{table}")
        for query in queries:
            with db.transaction(force_rollback=True):
                got = answer(db, "books", query)
            if got != (wanted := answer(db, "copies", query)):
                problems.append(f"{query}\n    {got}, on a copy: {wanted}")
    sys.exit("\n".join(problems) or None)
