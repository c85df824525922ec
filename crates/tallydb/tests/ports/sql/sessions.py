"""Compares parameters and settings with a real PostgreSQL. The argument is the port's connection string."""

import contextlib
import itertools
import struct
import sys

import psycopg

from compare import NUMERIC, postgres

UNDECLARED = 0
# Text is sent as text, and bytes in binary. These must be answered, and the answer must be PostgreSQL's.
SUPPORTED = {
    "bool": ["yes", b"\0"],
    "int2": ["-3", struct.pack(">h", -3)],
    "int4": ["2147483647"],
    "int8": [struct.pack(">q", 2**53 + 1)],
    "numeric": ["1.50", "1e3"],
    "float8": ["0.1", "1e23", struct.pack(">d", 0.1)],
    "text": ["a "],
    "varchar": ["a "],
    "date": ["2027-01-05", "2027-01-05 +05:30", struct.pack(">i", -1)],
    "timestamp": ["2027-01-05 10:00+05"],
    "timestamptz": ["2027-01-05 10:00", "2027-01-05 +05"],
    "interval": ["1 day 0:00:05", "-1 day +23:59:59", "0 years 1 mons 2 days 3 hours 4 mins 5.5 secs", struct.pack(">qii", 1, 2, 3)],
    "jsonb": ['{"a" : 1}'],
}
# These may be refused instead.
ODD = {
    "bpchar": ["a "],
    "bytea": ["\\x61"],
    '"char"': [b"a"],
    "date": ["01-02-03", "2027-01-05 BC", "infinity"],
    "float4": ["0.1", struct.pack(">f", 0.1)],
    "float8": ["NaN"],
    "interval": ["3000000:00:00", struct.pack(">qii", 10**16, 0, 0), "1.5 months"],
    "name": ["b" * 70],
    "oid": ["4294967295"],
    "time": ["10:00:00"],
    "uuid": ["A0EEBC99-9C0B-4EF8-BB6D-6BB9BD380A11"],
}
USES = ["SELECT $1", "SELECT $1::text"]

ROW = "FROM (SELECT 7 AS i, 7::numeric AS n, 0::float8 AS f, 'day'::text AS s, timestamptz '2027-01-05 08:00+00' AS t) x"
# Queries whose parameter is undeclared, and its value. PostgreSQL gives it the type of its first use.
INFERRED = [
    (f"SELECT i {ROW} WHERE f = $1", "-0"),
    (f"SELECT i {ROW} WHERE t::date = $1", "2027-01-05 -08"),
    (f"SELECT i {ROW} WHERE t > $1 OR t::date > $1::date", "2027-01-05 10:00+00"),
    (f"SELECT i {ROW} WHERE t >= $1 AND t < $1 + interval '1 day'", "2027-01-05"),
    (f"SELECT i {ROW} WHERE $1::date IS NULL OR t >= $1", "2027-01-05 10:00"),
    (f"SELECT $1::timestamptz {ROW} WHERE t > $1", "2027-01-05"),
    (f"SELECT i {ROW} WHERE i / $1 = 3 AND n > $1", "2"),
    (f"SELECT i {ROW} WHERE n > $1 AND i / $1 = 3.5", "2"),
    (f"SELECT date_trunc($1, t) {ROW} WHERE s = $1 GROUP BY date_trunc($1, t)", "day"),
    (f"SELECT i {ROW} WHERE s LIKE $1 OR upper(s) ILIKE $1 || '%'", "d"),
    (f"SELECT i {ROW} WHERE n = coalesce($1, n)", "7"),
    (f"SELECT $1 BETWEEN t::date AND t {ROW}", "2027-01-05 10:00"),
    ("SELECT abs($1) / 2", "3"),
    (f"SELECT n IN (1, $1) {ROW}", "7"),
    (f"SELECT date(t) = date($1) {ROW}", "2027-01-04 23:00-05"),
    (f"SELECT CASE WHEN i < 0 THEN 0 ELSE n END > $1 {ROW}", "6"),
    ("SELECT n FROM generate_series(1, 9) n ORDER BY n LIMIT $1", "2"),
    ("SELECT n FROM generate_series(1, 9) n ORDER BY n OFFSET $1", "7"),
]
ODDLY_INFERRED = [
    ("SELECT $1 || 'x', $1::int", "007"),
    (f"SELECT coalesce($1, t), least($1, t::date + 1) {ROW}", "2027-01-05 10:00"),
    (f"SELECT CASE i WHEN $1 THEN 1 END, concat($1) {ROW}", "07"),
    (f"SELECT i IN ($1, 2.5), coalesce($1, i) / 4 {ROW}", "2"),
    (f"SELECT 1.5 * $1, i / $1 {ROW}", "2"),
    (f"SELECT $1::date {ROW} JOIN (SELECT 1) y ON t > $1", "2027-01-05 10:00+00"),
    (f"SELECT t::date IN ($1, timestamp '2028-01-01') {ROW}", "2027-01-05 10:00"),
    (f"SELECT t::date IN ($1, t), t::date = $1 {ROW}", "2027-01-05 10:00"),
    (f"SELECT coalesce(NULL::date, t) > $1 {ROW}", "2027-01-05 10:00"),
    (f"SELECT d > $1 FROM (SELECT NULL::date AS d UNION ALL SELECT t {ROW}) y ORDER BY 1", "2027-01-05 10:00"),
    (f"SELECT CASE WHEN i < 0 THEN 0 ELSE n END > $1 AND i / $1 = 3.5 {ROW}", "2"),
    (f"SELECT t = ANY(ARRAY[$1, date '2028-01-01']) {ROW}", "2027-01-05 08:00"),
]

# Each of PostgreSQL's settings that bears on a supported query: its default, another value, and such a query.
SETTINGS = [
    ("array_nulls", "on", "off", "SELECT 'NULL' = ANY('{NULL}')"),
    ("client_encoding", "UTF8", "LATIN1", "SELECT length('é')"),
    ("DateStyle", "ISO", "German", "SELECT date '2027-01-05'"),
    ("extra_float_digits", "3", "0", "SELECT 0.1::float8 + 0.2"),
    ("IntervalStyle", "postgres", "sql_standard", "SELECT interval '-1 day 02:00' < interval '-1 day'"),
    ("standard_conforming_strings", "on", "off", r"SELECT length('a\nb')"),
    ("TimeZone", "UTC", "GMT", "SELECT to_char(timestamptz '2027-01-05', 'TZ')"),
    ("transform_null_equals", "off", "on", "SELECT 1 = NULL"),
]
# Messages after which the zone must be the same. What is sent together is one transaction.
TOKYO = "SET timezone = 'Asia/Tokyo'"
MESSAGES = [
    [f"{TOKYO}; SELECT 1 / 0"],
    [TOKYO, "SELECT 1 / 0"],
    [f"{TOKYO}; COMMIT; SELECT 1 / 0"],
    [f"{TOKYO}; ROLLBACK"],
    [f"{TOKYO}; BEGIN", "ROLLBACK"],
    [f"{TOKYO}; BEGIN", "COMMIT", "SELECT 1 / 0"],
    [TOKYO, "BEGIN", "ROLLBACK"],
    [TOKYO, "BEGIN", "DISCARD ALL", "COMMIT"],
]
# The `options` of a login. Both must refuse them, or both obey.
OPTIONS = [
    r"-c tallydb.as_of=2027-01-05\ 10:00:00",
    "-c tallydb.as_of=2027-01-05 10:00:00",
    "-c tallydb.as_of 5",
    "-c tallydb.as_of= 5",
    "--tallydb.as-of=5",
    "-ctallydb.as_of=5 -c TimeZone=Asia/Tokyo",
    r"-c application_name=a\\ --tallydb.as_of=5",
    r"-c application_name=a\\\ b -c tallydb.as_of=\5",
    r"-c tallydb.as_of=5 -c time\zone=Asia/Tokyo",
    "-c application_name=a\\\tb\t-c\ntallydb.as_of=5\\",
    "-c tallydb.as_of=5 -c application_name=a\N{NO-BREAK SPACE}--timezone=Asia/Tokyo",
    "tallydb.as_of=5",
    "-c tallydb.as_of=5 -c",
]


def answer(db, query, value=None, oid=UNDECLARED):
    """The rows as text, or None after an error."""
    if value is None:
        result = db.pgconn.exec_(query.encode())
    else:
        is_binary = isinstance(value, bytes)
        result = db.pgconn.exec_params(query.encode(), [value if is_binary else value.encode()], [oid], [is_binary])
    if result.error_message:
        return None

    def cell(row, column):
        text = result.get_value(row, column)
        return text.rstrip(b"0").rstrip(b".") if result.ftype(column) == NUMERIC and b"." in text else text

    return [[cell(row, column) for column in range(result.nfields)] for row in range(result.ntuples)]


def after_login(db, options):
    """What a new session with these options shows, or None if it is refused."""
    try:
        with psycopg.connect(db.info.dsn, user="test", options=options, autocommit=True) as new:
            return [answer(new, it) for it in ["SHOW tallydb.as_of", "SHOW timezone", "SELECT session_user, current_user"]]
    except psycopg.OperationalError:
        return None


def after_failed_pipeline(db):
    """The zone after a `DISCARD ALL` that was sent together with a query that fails."""
    answer(db, TOKYO)
    with contextlib.suppress(psycopg.DataError), db.pipeline():
        db.execute("DISCARD ALL")
        db.execute("SELECT 1 / 0")
    return answer(db, "SHOW timezone")


def described_and_sent(db, query, value):
    """The types of a prepared statement's columns, as described and as sent, or None if it is refused."""
    db.pgconn.prepare(b"", query.encode())
    described, sent = db.pgconn.describe_prepared(b""), db.pgconn.exec_prepared(b"", [value.encode()])
    if described.error_message or sent.error_message:
        return None
    return [[result.ftype(column) for column in range(result.nfields)] for result in (described, sent)]


def problems(ours, theirs):
    def compare(may_refuse, *call):
        got, wanted = answer(ours, *call), answer(theirs, *call)
        if wanted is None or got != wanted and not (may_refuse and got is None):
            yield f"{call}: {got}, PostgreSQL: {wanted}"

    for may_refuse, samples, inferred in [(False, SUPPORTED, INFERRED), (True, ODD, ODDLY_INFERRED)]:
        for name, values in samples.items():
            (oid,) = theirs.execute("SELECT %s::regtype::oid", [name]).fetchone()
            for query, value in itertools.product(USES, values):
                # A numeric of unknown scale has no text.
                yield from compare(may_refuse or (name, query) == ("numeric", USES[1]), query, value, oid)
        for query, value in inferred:
            yield from compare(may_refuse, query, value)

    for name, default, other, query in SETTINGS:
        for value, may_refuse in [(other, True), (default, False)]:
            if answer(ours, f"SET {name} = '{value}'") is not None:
                answer(theirs, f"SET {name} = '{value}'")
                yield from (f"with {name} = {value}, {it}" for it in compare(may_refuse, query))
            elif not may_refuse:
                yield f"{name} = {value} was refused"

    for messages in MESSAGES:
        for db, message in itertools.product((ours, theirs), ["RESET timezone", *messages]):
            answer(db, message)
        yield from (f"after {messages}, {it}" for it in compare(False, "SHOW timezone"))

    for check, *arguments in [(after_failed_pipeline,), *((after_login, it) for it in OPTIONS)]:
        got, wanted = check(ours, *arguments), check(theirs, *arguments)
        if got != wanted:
            yield f"{check.__name__} {arguments}: {got}, PostgreSQL: {wanted}"

    # A column of mixed types, in a query that can be optimized only once it has its parameter, or at once.
    for may_refuse, kind in [(True, "numeric"), (False, "bigint")]:
        query = f"SELECT count(*) FROM generate_series(1, 9) g WHERE g::text = '' || $1::{kind} UNION ALL SELECT 2.5::float8"
        got, wanted = described_and_sent(ours, query, "5"), described_and_sent(theirs, query, "5")
        if wanted is None or got != wanted and not (may_refuse and got is None):
            yield f"{query} was described and sent as {got}, PostgreSQL: {wanted}"

    # The same, if the statement is described only after it was bound. A cursor's own statement has no columns.
    query = "SELECT count(*) FROM generate_series(1, 9) g WHERE g::text = '' || $1::numeric UNION ALL SELECT 2.5::float8"
    ours.pgconn.prepare(b"", query.encode())
    sent, described = ours.pgconn.exec_prepared(b"", [b"5"]), ours.pgconn.describe_prepared(b"")
    if sent.error_message or not described.error_message and described.ftype(0) != sent.ftype(0):
        yield f"{query} was described with another type than it had been sent with"
    with ours.transaction():
        if described_and_sent(ours, f"DECLARE mixed CURSOR FOR {query}", "5") is None:
            yield f"a cursor for {query} was refused"

    # PostgreSQL 15 rejects these, and later versions read the first as 5.
    for query in ["SELECT 0b101", "SELECT 10L", f"SELECT count(DISTINCT *) {ROW}", f"SELECT count(i, n) {ROW}"]:
        if answer(ours, query) is not None:
            yield f"{query} was answered"


if __name__ == "__main__":
    with postgres() as theirs:
        theirs.execute("SET client_min_messages = error")
        sys.exit("\n".join(problems(psycopg.connect(sys.argv[1], autocommit=True), theirs)) or None)
