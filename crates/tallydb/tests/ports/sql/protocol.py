"""Compares the messages that answer unusual ones with a real PostgreSQL's.

The argument is the port's connection string.
"""

import socket
import struct
import sys
from collections.abc import Iterator

from compare import postgres
from logins import message, query

Address = str | tuple[str, int]

SYNC = message(b"S", b"")
BEGIN = query(b"BEGIN")


def parse(name: bytes, text: bytes) -> bytes:
    return message(b"P", name + b"\0" + text + b"\0\0\0")


def bind(portal: bytes, statement: bytes) -> bytes:
    return message(b"B", portal + b"\0" + statement + b"\0" + bytes(6))


def execute(portal: bytes) -> bytes:
    return message(b"E", portal + b"\0" + bytes(4))


def run(statement: bytes) -> bytes:
    return bind(b"", statement) + execute(b"") + SYNC


OLD, NEW = b"SELECT 'old'", b"SELECT 'new'"
SERIALIZABLE = b"SET TRANSACTION ISOLATION LEVEL SERIALIZABLE"
FUNCTION_CALL = message(b"F", struct.pack("!IHHH", 999_999, 0, 0, 0))
CONVERSATIONS = {
    "a statement's name in use": [parse(b"s", OLD), parse(b"s", NEW), SYNC, run(b"s")],
    "a bad statement under a name in use": [parse(b"s", OLD), parse(b"s", b"SELEC"), SYNC, run(b"s")],
    "the unnamed statement twice": [parse(b"", OLD), parse(b"", NEW), run(b"")],
    "a portal's name in use": [parse(b"", OLD), bind(b"p", b""), bind(b"p", b""), execute(b"p"), SYNC],
    "a cursor's name for a portal": [BEGIN, query(b"DECLARE p CURSOR FOR " + OLD), parse(b"", NEW), bind(b"p", b"")],
    "the unnamed portal twice": [parse(b"", OLD), bind(b"", b""), run(b"")],
    "the unnamed statement after a query": [parse(b"", OLD), SYNC, query(NEW), run(b"")],
    "the unnamed portal after a query": [BEGIN, parse(b"s", OLD), bind(b"", b"s"), SYNC, query(NEW), execute(b"")],
    "a level after a query": [query(b"BEGIN ISOLATION LEVEL READ COMMITTED"), query(OLD), query(SERIALIZABLE)],
    "savepoints of one name": [BEGIN, query(b"SAVEPOINT a; SAVEPOINT a; SAVEPOINT b"), *[query(b"RELEASE a")] * 3],
    "a copy out of turn": [message(b"d", b"1\n"), message(b"c", b""), message(b"f", b"why\0"), query(NEW)],
    "a function call": [FUNCTION_CALL, query(NEW)],
    "a function call in a block": [BEGIN, FUNCTION_CALL, query(NEW)],
    "a function call after an error": [bind(b"", b"none"), FUNCTION_CALL],
    "an unknown kind of message": [message(b"?", b"")],
}
# PostgreSQL finds no such function, and TallyDB has no such calls.
SAME_CODES = {b"0A000": b"42883"}


def transcript(address: Address, database: bytes, extensions: bytes, messages: list[bytes]) -> Iterator[bytes]:
    """The kind of each answer, with as much of its body as both servers should agree on."""
    with socket.socket(socket.AF_UNIX if isinstance(address, str) else socket.AF_INET) as link:
        link.settimeout(120)
        link.connect(address)
        startup = struct.pack("!I", 3 << 16) + b"user\0test\0database\0" + database + b"\0" + extensions + b"\0"
        link.sendall(b"".join([message(b"", startup), *messages, SYNC, message(b"X", b"")]))
        stream = link.makefile("rb")
        while head := stream.read(5):
            kind, body = head[:1], stream.read(struct.unpack("!I", head[1:])[0] - 4)
            if kind == b"E":
                fields = {field[:1]: field[1:] for field in body.split(b"\0")}
                yield fields[b"S"] + b" " + SAME_CODES.get(fields[b"C"], fields[b"C"])
                if fields[b"S"] == b"FATAL":
                    return
            elif kind in b"CDZv":
                yield kind + body
            elif kind not in b"KS":
                yield kind


def problems(ours: Address, theirs: Address) -> Iterator[str]:
    cases = {name: (b"", messages) for name, messages in CONVERSATIONS.items()}
    cases["extensions of the protocol"] = (b"_pq_.one\0on\0_pq_.two\0on\0", [query(NEW)])
    for name, case in cases.items():
        got, wanted = list(transcript(ours, b"tallydb", *case)), list(transcript(theirs, b"postgres", *case))
        if got != wanted:
            yield f"{name}: {got}, PostgreSQL: {wanted}"


if __name__ == "__main__":
    words = dict(word.split("=") for word in sys.argv[1].split())
    with postgres() as server:
        found = problems((words["host"], int(words["port"])), f"{server.info.host}/.s.PGSQL.{server.info.port}")
        sys.exit("\n".join(found) or None)
