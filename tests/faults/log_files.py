"""Finding things in a node's log. `crates/core/storage/src/segmented.rs` draws the layout."""

import glob
import os
import struct
from pathlib import Path

SECTOR, PAYLOAD = 512, 504


def first_copies(store: str) -> list[str]:
    return sorted(glob.glob(f"{store}/log/*.segment"))


def mirror_of(path: str) -> str:
    return f"{os.path.dirname(path)}/mirror/{os.path.basename(path)}.copy"


def read(path: str) -> bytes:
    try:
        return Path(path).read_bytes()
    except FileNotFoundError:  # A running node may have removed it.
        return b""


def find(store: str, text: str) -> tuple[str, int] | None:
    """The file that has this text, and the place of its first byte. It may go on in the next sector."""
    for path in first_copies(store):
        contents = read(path)
        payload = b"".join(contents[at : at + PAYLOAD] for at in range(0, len(contents), SECTOR))
        if (offset := payload.find(text.encode())) >= 0:
            return path, offset // PAYLOAD * SECTOR + offset % PAYLOAD
    return None


def sequence(path: str) -> int:
    """The number of the segment that a file has, or had last. It is 0 in a new one."""
    return int.from_bytes(read(path)[8:16], "little")


def newest(store: str) -> str:
    return max(first_copies(store), key=sequence)


def end(path: str) -> int:
    """Where the last batch of a file's segment ends."""
    contents, at = read(path), 0
    tag = contents[PAYLOAD : PAYLOAD + 4]
    while any(tag) and contents[at + PAYLOAD : at + PAYLOAD + 4] == tag:
        at += SECTOR * struct.unpack_from("<I", contents, at)[0]
    return at


def entry_counts(path: str) -> dict[int, int]:
    """How many entries each range had when a file's segment began."""
    contents = read(path)
    payload = b"".join(contents[at : at + PAYLOAD] for at in range(0, len(contents), SECTOR))
    numbers, number, shift = [], 0, 0
    for byte in payload[24:][: struct.unpack_from("<I", payload, 4)[0]]:
        number, shift = number | (byte & 127) << shift, shift + 7
        if byte < 128:
            numbers.append(number)
            number = shift = 0
    counts = {}
    while numbers:
        range_id, base, numbers = numbers[0], numbers[4], numbers[7 + 2 * numbers[6] :]
        counts[range_id], numbers = numbers[0] - base, numbers[2 + 2 * numbers[1] :]
    return counts
