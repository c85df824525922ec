"""Compares encodings, and the settings that a client logs in with, with a real PostgreSQL.

The argument is the port's connection string. This speaks the protocol itself, since a driver would not send
most of these messages.
"""

import socket
import struct
import sys
from collections.abc import Iterator

from compare import postgres

Settings = dict[str, str]
# Each row's bytes, or None after an error.
Answer = list[bytes] | None

TEXT, VARCHAR, TEXT_ARRAY, JSONB, DATE = 25, 1043, 1009, 3802, 1082
REPORTED = [b"client_encoding", b"DateStyle", b"TimeZone"]

PROBES = [
    "SELECT timestamptz '2027-07-04 23:30+00', timestamptz '2027-01-04 23:30+00'::date",
    "SELECT date_trunc('day', timestamptz '2027-07-04 23:30+00'), '2027-01-05'::timestamptz",
    "COPY (SELECT timestamptz '2027-07-04 23:30+00', 'é', date '2027-01-05') TO STDOUT",
    "SELECT 'é', length('é'), 'é' = 'è', interval '1 day 02:00', 0.1::float8 + 0.2, length('a\\nb')",
    "SELECT current_schema, current_user, 1 = NULL",
    "SHOW timezone",
    "SHOW DateStyle",
    "SHOW client_encoding",
]
ZONES = ["Asia/Tokyo", "asia/TOKYO", "Etc/UTC", "utc", "GMT", "CET", "EST5EDT", "Japan", "GMT-01:00", "UTC+3"]
# These must be obeyed.
SUPPORTED: list[Settings] = [
    *({"TimeZone": zone} for zone in ZONES),
    *({"client_encoding": name} for name in ["UTF8", "'utf-8'", "unicode", "SQL_ASCII"]),
    *({"DateStyle": style} for style in ["ISO", "iso, dmy", "YMD"]),
    *({"search_path": path} for path in ["public", '"$user", public', "nothing, public, pg_catalog", "pg_catalog"]),
    {"extra_float_digits": "2"},
    {"bytea_output": "hex"},
    {"options": "-c timezone=Europe/Paris"},
    {"options": "-c timezone=Europe/Paris", "TimeZone": "Asia/Tokyo"},
]
# These may be refused instead, at once or by the queries that depend on them.
ODD: list[Settings] = [
    *({"TimeZone": zone} for zone in ["GMT+05:30", "+02", "5", "AAA3BBB", "Mars/Olympus", ""]),
    *({"client_encoding": name} for name in ["LATIN1", "WIN1252", "SJIS", "nothing", ""]),
    *({"DateStyle": style} for style in ["German", "SQL, DMY", "ISO, German"]),
    *({"search_path": path} for path in ["nothing", "pg_catalog, public", ""]),
    {"IntervalStyle": "iso_8601"},
    {"extra_float_digits": "-3"},
    {"standard_conforming_strings": "off"},
    {"transform_null_equals": "on"},
    {"role": "pg_monitor"},
    {"options": "-c client_encoding=LATIN1"},
]
ODD_STATEMENTS = [
    "SET NAMES 'LATIN1'",
    "SET SCHEMA 'pg_catalog'",
    "SET ROLE pg_monitor",
    "SET SESSION AUTHORIZATION pg_monitor",
    "SET TIME ZONE -5",
    "SET TIME ZONE INTERVAL '-05:30' HOUR TO MINUTE",
    "SET SESSION client_encoding TO latin1",
    "SET \"client_encoding\" = E'LATIN1'",
    "SELECT set_config('client_encoding', 'LATIN1', false)",
    "SELECT set_config('timezone', 'Asia/Tokyo', false)",
    "SELECT set_config('search_path', '', false)",
]
ODD_QUERIES = [
    r"SELECT E'caf\xe9'",
    r"SELECT E'caf\351' = E'caf\350'",
    r"SELECT E'caf\xc3\xa9' = 'café', E'\303\251'",
    r"SELECT E'\ud83c'",
    r"SELECT E'\ud83c\udf55', U&'\00e9'",
    r"SELECT '\x61'::bytea",
    "COPY (SELECT 'é') TO STDOUT (ENCODING 'LATIN1')",
]


def message(kind: bytes, body: bytes) -> bytes:
    return kind + struct.pack("!I", len(body) + 4) + body


def query(text: bytes) -> bytes:
    return message(b"Q", text + b"\0")


def extended(text: bytes, oid: int, value: bytes, is_binary: bool, name: bytes = b"") -> bytes:
    parse = message(b"P", name + b"\0" + text + b"\0" + struct.pack("!HI", 1, oid))
    bind = message(b"B", b"\0" + name + b"\0" + struct.pack("!HHHI", 1, is_binary, 1, len(value)) + value + b"\0\0")
    return parse + bind + message(b"E", b"\0" * 5) + message(b"S", b"")


LATIN = "café".encode("latin-1")
# Each must fail, and leave the session in order.
NOT_UTF8 = [
    query(b"SELECT '" + LATIN + b"' = 'caf\xe8'"),
    query(b'SELECT 1 AS "' + LATIN + b'"'),
    query(b"SELECT '\xed\xa0\xbc'"),
    query(b"COPY (SELECT '" + LATIN + b"') TO STDOUT"),
    extended(b"SELECT $1, '" + LATIN + b"'", TEXT, b"a", False),
    extended(b"SELECT $1", TEXT, b"a", False, name=LATIN),
    *(extended(b"SELECT $1 = 'x'", oid, LATIN, binary) for oid in (0, TEXT, VARCHAR) for binary in (False, True)),
    extended(b"SELECT $1", DATE, LATIN, False),
    extended(b"SELECT $1", JSONB, b'"' + LATIN + b'"', False),
    extended(b"SELECT $1", JSONB, b'\1"' + LATIN + b'"', True),
    extended(b"SELECT 'x' = ANY($1)", TEXT_ARRAY, b"{" + LATIN + b"}", False),
    extended(b"SELECT 'x' = ANY($1)", TEXT_ARRAY, struct.pack("!6I", 1, 0, TEXT, 1, 1, 4) + LATIN, True),
]


class Session:
    def __init__(self, address: str | tuple[str, int], database: str, settings: Settings) -> None:
        self.link = socket.socket(socket.AF_UNIX if isinstance(address, str) else socket.AF_INET)
        self.link.settimeout(120)
        self.link.connect(address)
        self.stream = self.link.makefile("rb")
        self.reported: dict[bytes, bytes] = {}
        self.code = b""
        pairs = {"user": "test", "database": database, **settings}.items()
        body = struct.pack("!I", 3 << 16) + "".join(f"{name}\0{value}\0" for name, value in pairs).encode() + b"\0"
        self.is_open = self.ask(message(b"", body)) is not None

    def ask(self, messages: bytes) -> Answer:
        self.link.sendall(messages)
        rows: list[bytes] = []
        self.code = b""
        while head := self.stream.read(5):
            kind, body = head[:1], self.stream.read(struct.unpack("!I", head[1:])[0] - 4)
            if kind in (b"D", b"d"):
                rows.append(body)
            elif kind == b"S":
                name, value, _ = body.split(b"\0")
                self.reported[name] = value
            elif kind == b"E":
                self.code = next(field[1:] for field in body.split(b"\0") if field[:1] == b"C")
            elif kind == b"Z":
                break
        return None if self.code else rows

    def answers(self) -> list[Answer]:
        return [*(self.ask(query(it.encode())) for it in PROBES), [self.reported[it] for it in REPORTED]]


def differences(ours: Session, theirs: Session, may_refuse: bool) -> Iterator[str]:
    for probe, got, wanted in zip([*PROBES, "what was reported"], ours.answers(), theirs.answers(), strict=True):
        if got != wanted and not (may_refuse and (got is None or "SHOW" in probe or "reported" in probe)):
            yield f"{probe}: {got}, PostgreSQL: {wanted}"


def problems(our_address: tuple[str, int], their_address: str) -> Iterator[str]:
    def both(settings: Settings) -> tuple[Session, Session]:
        return Session(our_address, "tallydb", settings), Session(their_address, "postgres", settings)

    for may_refuse, samples in [(False, SUPPORTED), (True, ODD)]:
        for settings in samples:
            ours, theirs = both(settings)
            if not theirs.is_open:
                # A zone that does not exist is refused by the first query that depends on it.
                if ours.is_open and ours.ask(query(PROBES[0].encode())) is not None:
                    yield f"a login with {settings} got answers, and PostgreSQL refuses it"
            elif ours.is_open:
                yield from (f"after a login with {settings}, {it}" for it in differences(ours, theirs, may_refuse))
                for session in (ours, theirs):
                    session.ask(query(b"SET timezone = 'America/Lima'; RESET ALL"))
                yield from (f"after {settings} and a reset, {it}" for it in differences(ours, theirs, may_refuse))
            elif not may_refuse:
                yield f"a login with {settings} was refused"

    statements = [(it, True) for it in ODD_STATEMENTS]
    statements += [(f"SET TIME ZONE INTERVAL '{it}:00' HOUR TO MINUTE", False) for it in ["+00", "-05", "+09"]]
    for may_refuse, samples in [(False, SUPPORTED), (True, ODD)]:
        pairs = [pair for it in samples for pair in it.items() if pair[0] != "options" and "'" not in pair[1]]
        for name, value in pairs:
            statements.append(
                (f"SET {name} = " + (value if name == "search_path" and value else f"'{value}'"), may_refuse)
            )
    for statement, may_refuse in statements:
        ours, theirs = both({})
        if ours.ask(query(statement.encode())) is not None:
            theirs.ask(query(statement.encode()))
            yield from (f"after {statement}, {it}" for it in differences(ours, theirs, may_refuse))
        elif not may_refuse:
            yield f"{statement} was refused"

    for encoding in ["UTF8", "SQL_ASCII"]:
        ours, theirs = both({"client_encoding": encoding})
        for messages in NOT_UTF8:
            got, _ = ours.ask(messages), theirs.ask(messages)
            if (ours.code, theirs.code) != (b"22021", b"22021"):
                yield f"{messages!r}: {got}, {ours.code!r}, PostgreSQL: {theirs.code!r}"
        for text in ODD_QUERIES:
            got, wanted = ours.ask(query(text.encode())), theirs.ask(query(text.encode()))
            if got not in (None, wanted):
                yield f"{text}: {got}, PostgreSQL: {wanted}"
        yield from (f"after text that is not UTF-8, {it}" for it in differences(ours, theirs, False))


if __name__ == "__main__":
    words = dict(word.split("=") for word in sys.argv[1].split())
    with postgres() as server:
        found = problems((words["host"], int(words["port"])), f"{server.info.host}/.s.PGSQL.{server.info.port}")
        sys.exit("\n".join(found) or None)
