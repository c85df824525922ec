"""Compares whole queries with a real PostgreSQL: those of `queries.sql`, and then random ones.

The arguments are an empty cluster's connection string and HTTP address, the first seed, and how many seeds to try.
`generator.py` gets every seed, `grammar_generator.py` the first half, and `typed_generator.py`, whose queries are
slower, the first fifth. A last argument, `clock`, lets queries read the times of commits, which differ from run to run.
"""

import collections
import json
import re
import sys
import time
import urllib.error
import urllib.request
from concurrent.futures import ProcessPoolExecutor
from decimal import Decimal
from functools import partial
from pathlib import Path

import psycopg

import generator
import grammar_generator
import typed_generator
from compare import NUMERIC, copy_books, postgres
from generator import FENCE, TABLES
from grammar_generator import OPAQUE

QUERIES = Path(__file__).parents[4] / "io/sql/tests/queries.sql"
WORKERS = 4
TRY_AGAIN = 429, 503, 504
# Of the queries that PostgreSQL answers. Refusing everything must not pass.
MAX_REFUSED = 0.06
MIN_WITH_ROWS = 0.4
# Those two shares for `grammar_generator.py`, which does not keep to what is supported.
GRAMMAR_SHARES = 0.25, 0.3


def fill(http):
    """Books with NULLs and repeated values, in several ranges, and with more rows than a batch has."""

    def post(path, body):
        """Asks again while the answer, or that of a transfer in a batch, says to, as it may on a busy machine."""
        request = urllib.request.Request(f"http://{http}/v1/{path}", json.dumps(body).encode(), {"content-type": "application/json"})
        deadline = time.monotonic() + 120
        while time.monotonic() < deadline:
            try:
                answer = json.load(urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request))
                if not any(it["status"] in TRY_AGAIN for it in answer.get("results", [])):
                    return
            except urllib.error.HTTPError as error:
                if error.code not in TRY_AGAIN:
                    raise
            time.sleep(0.05)
        sys.exit(f"{path} was never answered")

    def transfer(name, payer, payee, amount):
        return {"id": name, "legs": [{"account": payer, "amount": -amount}, {"account": payee, "amount": amount}]}

    for account in range(1, 31):
        post("accounts", {"id": account, "allow_negative": account <= 20})
    # Accounts 25 to 27 never have money, so what they pay is declined. Those after them do nothing.
    payers = [*range(1, 21), 25, 26, 27]
    transfers = [transfer(f"t{n}", payers[n * n % 47 % 23], 1 + n % 24, 1 + n * 7 % 31) for n in range(1250)]
    transfers = [it for it in transfers if it["legs"][0]["account"] != it["legs"][1]["account"]]
    for it in transfers[::5]:
        it["reference"] = "r" + it["id"][1:]
    post("transfers/batch", {"transfers": transfers})
    for n in range(24):
        payer = 1 + n % 9
        post("holds", transfer(f"h{n}", payer, 21, 3 + n % 5) | {"expires_in_ms": 7 * 86_400_000})
        if n % 3:
            post(f"accounts/{payer}/holds/h{n}/{'capture' if n % 2 else 'void'}", {})
    for account in (4, 11, 22):
        post("admin/split", {"account": account})


def sample_books(db, with_clock):
    """For `grammar_generator.py`: the size of each table, and some values of each domain."""
    sizes, values = {}, collections.defaultdict(set)
    for table in grammar_generator.TABLES:
        (sizes[table],) = db.execute(f"SELECT count(*) FROM {table}").fetchone()
        for column in grammar_generator.columns_of(table, with_clock):
            if column.domain:
                found = db.execute(f'SELECT "{column.sql}"::text FROM {table} WHERE "{column.sql}" IS NOT NULL')
                values[column.domain].update(text for (text,) in found)
    return sizes, {domain: sorted(texts)[:: len(texts) // 100 + 1] for domain, texts in values.items()}


def connect(our_dsn, their_dsn):
    global addresses, ours, theirs
    addresses = our_dsn, their_dsn
    ours, theirs = (psycopg.connect(it, autocommit=True, prepare_threshold=None) for it in (our_dsn, their_dsn))
    theirs.execute("SET jit = off")
    # A query of the present would wait for its safe time.
    with ours.transaction():
        ours.execute("SELECT count(*) FROM accounts")
        (snapshot,) = ours.execute("SHOW tallydb.snapshot").fetchone()
    ours.execute(f"SET tallydb.as_of = '{snapshot}'")


def rows(db, query, parameters, is_ordered):
    result = db.execute(query, parameters or None).pgresult

    def cell(row, column):
        text = result.get_value(row, column)
        if text is None:
            return "NULL"
        return f"{Decimal(text.decode()).normalize():f}" if result.ftype(column) == NUMERIC else text.decode()

    found = [[cell(row, column) for column in range(result.nfields)] for row in range(result.ntuples)]
    return found if is_ordered else sorted(found)


def judge(query, parameters, is_ordered):
    """A verdict, and its details."""
    try:
        wanted = rows(theirs, query.replace(OPAQUE, "IS TRUE").replace(FENCE, "OFFSET 0"), parameters, is_ordered)
    except psycopg.Error as error:
        return "invalid", str(error)
    try:
        got = rows(ours, query, parameters, is_ordered)
    except psycopg.Error as error:
        if ours.closed:
            connect(*addresses)
            return "wrong", "the session ended"
        return "refused", str(error)
    if got == wanted:
        return "right" if wanted else "right, and empty", ""
    first = next((n for n, pair in enumerate(zip(got, wanted)) if pair[0] != pair[1]), min(len(got), len(wanted)))
    return "wrong", f"{len(got)} rows for {len(wanted)}; from row {first}: {got[first:first + 3]} for {wanted[first:first + 3]}"


def judge_line(line):
    refusal, query = re.fullmatch(r"(?:!(.*) => )?(.*)", line).groups()
    verdict, details = judge(query, None, True)
    is_expected = verdict == "refused" and refusal in details if refusal else verdict.startswith("right")
    return None if is_expected else f"{line}\n    {verdict}: {details}"


def judge_seed(generate, seed):
    return judge(*generate(seed))


def judge_seeds(pool, name, generate, seeds, max_refused=MAX_REFUSED, min_with_rows=MIN_WITH_ROWS):
    """Prints how the queries of one generator fared, and returns the problems."""
    problems = []
    verdicts, refusals = collections.Counter(), collections.Counter()
    for seed, (verdict, details) in zip(seeds, pool.map(partial(judge_seed, generate), seeds, chunksize=10)):
        verdicts[verdict] += 1
        if verdict == "wrong":
            problems.append(f"{name}, seed {seed}: {generate(seed)[:2]}\n    {details}")
        elif verdict == "refused":
            refusals[re.sub(r"\d+", "N", details.splitlines()[0])[:90]] += 1
    print(f"{name}: {dict(verdicts)}", *(f"{times:6} {why}" for why, times in refusals.most_common(30)), sep="\n")
    valid = len(seeds) - verdicts["invalid"]
    if verdicts["refused"] > max_refused * valid or verdicts["right"] < len(seeds) * min_with_rows:
        problems.append(f"{name}: too few queries were answered with rows")
    return problems


def main(dsn, http, first, count, clock=None):
    fill(http)
    lines = [line for line in QUERIES.read_text("utf-8").splitlines() if line and not line.startswith("--")]
    seeds = range(int(first), int(first) + int(count))
    with postgres() as db:
        copy_books(psycopg.connect(dsn, autocommit=True), db, TABLES)
        db.execute("ANALYZE")
        with ProcessPoolExecutor(WORKERS, initializer=connect, initargs=(dsn, db.info.dsn)) as pool:
            problems = [it for it in pool.map(judge_line, lines) if it]
            problems += judge_seeds(pool, "generator", generator.generate, seeds)
            problems += judge_seeds(pool, "typed_generator", typed_generator.generate, seeds[: len(seeds) // 5])
            generate = partial(grammar_generator.generate, *sample_books(db, clock == "clock"))
            problems += judge_seeds(pool, "grammar_generator", generate, seeds[: len(seeds) // 2], *GRAMMAR_SHARES)
    if problems:
        sys.exit("\n".join(problems))


if __name__ == "__main__":
    main(*sys.argv[1:])
