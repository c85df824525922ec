"""Random queries of one moment go to any node, while payments go on, nodes fail and that moment's history moves to the archive.
Does each get PostgreSQL's answer, or an error?

With --control, TallyDB's books have one payment more than PostgreSQL's. That must be noticed.
"""
from upsets import *

use_sql_tools()
sys.path.insert(0, str(SQL_TESTS))
import collections

import generator
import psycopg
from compare import copy_books, postgres
from random_queries import fill, rows

# --control gains proof that the check can fail; there is nothing to measure. It is off because it
# plants the error. Use it after changing the check. No journal entry covers it.
IS_CONTROL = sys.argv[1:] == ["--control"]
ACCOUNTS = list(range(1, 21))

with Lab("--memory-mib", "512", "--archive-after", "4s") as lab, postgres() as db:
    def connect(node):
        return psycopg.connect(f"postgresql://auditor@{lab.node(node)['pg']}/tallydb", autocommit=True, prepare_threshold=None, connect_timeout=2)

    fill(lab.node(1)["http"])
    with connect(1) as ours:
        copy_books(ours, db, generator.TABLES)
    db.execute("ANALYZE; SET jit = off")
    if IS_CONTROL:
        insist(lab, "/v1/transfers", transfer("planted", 1, 2, 1))
    moment = insist(lab, "/v1/accounts/1")["timestamp"]
    seeds, verdicts, wrong = itertools.count(), collections.Counter(), []

    def ask():
        seed = next(seeds)
        query, parameters, is_ordered = generator.generate(seed)
        try:
            wanted = rows(db, query.replace(generator.FENCE, "OFFSET 0"), parameters, is_ordered)
        except psycopg.Error:
            return
        try:
            with connect(random.randint(1, 5)) as ours:
                ours.execute(f"SET tallydb.as_of = '{moment}'")
                got = rows(ours, query, parameters, is_ordered)
        except psycopg.Error:
            verdicts["refused"] += 1
            return
        verdicts["wrong" if got != wanted else "right" if wanted else "right, and empty"] += 1
        if got != wanted:
            wrong.append(f"seed {seed} got {len(got)} rows for {len(wanted)}: {query}")

    if IS_CONTROL:
        for _ in range(200):
            ask()
        holds(f"the planted payment was noticed: {dict(verdicts)}") if wrong else broken("the planted payment went unnoticed")
    with repeating(ask, ask, ask, payer(lab, ACCOUNTS)):
        faults = upset(lab, ACCOUNTS)
    if wrong:
        broken(f"{dict(verdicts)}; {wrong[0]}")
    if verdicts["right"] < 100:
        undecided(f"too few answers: {dict(verdicts)}")
    holds(f"through {faults} faults: {dict(verdicts)}")
