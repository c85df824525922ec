"""Compares the SQL port with a real PostgreSQL that has been given a copy of the books.

The arguments are the port's connection string and the corpus, whose header says what is expected.
"""

import contextlib
import glob
import os
import re
import shutil
import subprocess
import sys
import tempfile
from decimal import Decimal
from pathlib import Path

import psycopg

NUMERIC = psycopg.postgres.types["numeric"].oid


@contextlib.contextmanager
def postgres(*settings):
    """Runs a server on a socket in a new directory, which initdb makes with these settings. PostgreSQL will not run as root."""
    found = sorted(glob.glob("/usr/lib/postgresql/*/bin/initdb")) or [shutil.which("initdb")]
    assert found[-1], "scripts/setup.sh sql installs PostgreSQL"
    user = "nobody" if os.getuid() == 0 else None
    with tempfile.TemporaryDirectory(dir="/tmp") as home:

        def run(program, *arguments):
            command = [f"{os.path.dirname(found[-1])}/{program}", "-D", f"{home}/data", *arguments]
            subprocess.run(command, check=True, user=user, cwd=home, stdout=subprocess.DEVNULL)

        if user:
            shutil.chown(home, user)
        run("initdb", "--no-sync", "--auth=trust", "--username=test", "--locale=C.UTF-8", *settings)
        options = f"-k {home} -c listen_addresses= -c timezone=UTC -c fsync=off"
        run("pg_ctl", "start", "-l", f"{home}/log", "-o", options)
        try:
            yield psycopg.connect(host=home, user="test", dbname="postgres", autocommit=True)
        finally:
            run("pg_ctl", "stop", "-m", "immediate")


def copy_books(ours, theirs, tables=("accounts", "entries", "transfers")):
    for table in tables:
        rows = ours.execute(f"SELECT * FROM {table}")
        columns = [f'"{it.name}" {ours.adapters.types[it.type_code].name}' for it in rows.description]
        theirs.execute(f"CREATE TABLE {table} ({', '.join(columns)})")
        with theirs.cursor().copy(f"COPY {table} FROM STDIN") as copy:
            for row in rows:
                copy.write_row(row)


def answer(db, query, by_value):
    """Each cell's type, its text, and its value when it is sent in binary. Or an error."""
    try:
        result = db.execute(query).pgresult
        rows = db.execute(query, binary=True).fetchall() if result.nfields else []
    except psycopg.Error as error:
        return error

    def cell(row, column):
        text = result.get_value(row, column)
        if by_value and text and result.ftype(column) == NUMERIC:
            text = Decimal(text.decode())
        return result.ftype(column), text, rows[row][column]

    return [[cell(row, column) for column in range(result.nfields)] for row in range(len(rows))]


def copied(db, statement):
    """The messages of a COPY, each as a row of one cell. Or an error."""
    try:
        with db.cursor().copy(statement) as copy:
            return [[(bytes(message),) * 3] for message in copy]
    except psycopg.Error as error:
        return error


def is_close(ours, theirs):
    if not all(isinstance(it, Decimal) for it in ours[1:] + theirs[1:]):
        return False
    return ours[1] == ours[2] and abs(ours[1] - theirs[1]) <= Decimal(1).scaleb(theirs[1].adjusted() - 15)


def problem(ours, theirs, samples, line):
    expected, query = re.fullmatch(r"([!?].* => |~*)(.*)", line).groups()
    expected = expected.removesuffix(" => ")
    if line.startswith("SET"):
        for db in (ours, theirs):
            db.execute(line)
        return None
    is_copy = query.startswith("COPY")
    if " samples" in query or " documents" in query:
        query = query.replace("(", "(" + samples, 1) if is_copy else samples + query
    got, wanted = (copied(db, query) if is_copy else answer(db, query, expected.startswith("~")) for db in (ours, theirs))
    if expected == "?":
        both_fail = all(isinstance(it, psycopg.DataError) for it in (got, wanted))
        return None if both_fail else f"both should fail: {got!r}, PostgreSQL: {wanted!r}"
    if isinstance(wanted, Exception):
        return f"PostgreSQL failed: {wanted}"
    if expected.startswith("!"):
        error = psycopg.ProgrammingError if expected.startswith("!!") else psycopg.errors.FeatureNotSupported
        is_refused = isinstance(got, error) and expected.lstrip("!") in str(got)
        return None if is_refused else f"should be refused by name: {got!r}"
    if isinstance(got, Exception):
        return f"failed: {got}"
    if len(got) != len(wanted) or not wanted or len(got[0]) != len(wanted[0]):
        return f"{got}, PostgreSQL: {wanted}"
    for row, cells in enumerate(zip(got, wanted), 1):
        for column, (our_cell, their_cell) in enumerate(zip(*cells), 1):
            if our_cell != their_cell and not (expected == "~~" and is_close(our_cell, their_cell)):
                return f"row {row}, column {column}: {our_cell}, PostgreSQL: {their_cell}"
    return None


def main(dsn, corpus):
    lines = [line for line in Path(corpus).read_text("utf-8").splitlines() if line and not line.startswith("--")]
    samples = Path(corpus).with_name("samples.sql").read_text("utf-8")
    with postgres() as theirs:
        ours = psycopg.connect(dsn, autocommit=True)
        copy_books(ours, theirs)
        problems = [f"{line}\n    {it}" for line in lines if (it := problem(ours, theirs, samples, line))]
    if problems:
        sys.exit("\n".join(problems) + f"\n{len(problems)} of {len(lines)} queries are wrong")


if __name__ == "__main__":
    main(*sys.argv[1:])
