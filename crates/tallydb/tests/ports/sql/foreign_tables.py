"""Reads the books from a real PostgreSQL, through postgres_fdw. The argument is the port's connection string."""

import sys

from compare import postgres

JOINED = "SELECT line, balance FROM bank JOIN books.accounts ON id = account ORDER BY line"
ANSWERS = {
    JOINED: [(1, 1000), (2, 0)],
    "SELECT line, (SELECT balance FROM books.accounts WHERE id = account) FROM bank ORDER BY 1": [(1, 1000), (2, 0)],
    "SELECT currency, sum(balance), count(*) FROM books.accounts GROUP BY 1": [("USD", 0, 3)],
    "SELECT id, amount FROM books.entries WHERE account = 2 AND business_date > '2020-01-01'": [("funding", 1000)],
    "SELECT id FROM books.accounts ORDER BY id DESC LIMIT 1": [(300,)],
    "SELECT count(*) FROM books.holds": [(0,)],
}

ours = dict(word.split("=") for word in sys.argv[1].split())
with postgres() as db:
    db.execute(f"""
        CREATE EXTENSION postgres_fdw;
        CREATE SERVER ledger FOREIGN DATA WRAPPER postgres_fdw
            OPTIONS (host '{ours["host"]}', port '{ours["port"]}', dbname 'tallydb');
        CREATE USER MAPPING FOR test SERVER ledger OPTIONS (user 'auditor');
        CREATE SCHEMA books;
        IMPORT FOREIGN SCHEMA public FROM SERVER ledger INTO books;
        CREATE TABLE bank (line, account) AS VALUES (1, 2::numeric), (2, 300)
    """)
    for query, wanted in ANSWERS.items():
        got = db.execute(query).fetchall()
        assert got == wanted, (query, got)
