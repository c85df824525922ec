"""A Rust client must be able to read a key of up to 256 bytes at a timestamp.

After `Client::get(key, When::At(..))` and `Client::page`, a client that has not yet learnt the history asks the key's
range for it. This sends that call. With --control the key has 146 bytes.
"""

from lab import Lab, broken, holds, undecided
from steps import CONTROL
from wire import Connection, position

USERS_PREFIX, BEGINNING, OK = b"\x10", b"\x01\x03", 0
length = 146 if CONTROL else 256

with Lab("--nodes", "1", "--memory-mib", "256") as lab:
    link = Connection(lab)
    short, long = (link.ask(BEGINNING + position(USERS_PREFIX + b"k" * it)) for it in (1, length))
    if not short or not long or lab.info["cluster"].encode() not in short:
        undecided(f"a short key's range did not tell the history: {short!r}")
    if long[0] != OK:
        broken(f"with a key of {length} bytes the call is refused: {long!r}")
    holds(f"a key of {length} bytes will do")
