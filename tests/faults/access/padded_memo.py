"""A routing client's hold must be what the server would have built, and must not harm the cluster or its backups.

An `app` that is confined to 1000-1999 places a hold of 100 whose memo has nearly 4 MiB in `Options::two_sided`, a list
that only a reversal should have. All else goes over HTTP, or by the command.

    padded_memo.py restore    one capture, a backup, and its restore into a cluster that has no `backup_places` for it
    padded_memo.py memory     20 captures, and one look-up of the hold at a node of 512 MiB

With --stored, the hold and its captures are made on 05fafd51, which TALLYDB_PREVIOUS names, and which takes them. There
are then 80 for `memory`, the nodes have 256 MiB, and the rest follows an upgrade.
With --control the memo has no such list.
"""

import subprocess
import sys

import lab as labs
import wire
from lab import BINARY, Lab, broken, holds, transfer, undecided, until
from steps import CONTROL, must, old_binary
from wire import Connection, account_key, blob, record_key, rss_mib, signed, var

STORED = "--stored" in sys.argv
MEMORY_MIB = 256 if STORED else 512
FLAGS = "--secure", "--nodes", 3, "--zones", 3, "--memory-mib", MEMORY_MIB
PADDING = 0 if CONTROL else (4 << 20) - 1000
OWNER = 4031866074468122543  # xxh3_64 of the hold's key
HOLD = "/v1/accounts/1001/holds/padded"
ANYWHERE = b"\x02"
CAPTURES = (80 if STORED else 20) if "memory" in sys.argv else 1


def padded_hold() -> bytes:
    # No reference, reversal, date, batch, tags, force, tallies or sweep. Then `two_sided`.
    extras = b"\x02" + bytes(8) + blob(b"\x01" * PADDING) if PADDING else b""
    held = extras + var(4) + var(1001) + signed(-100) + var(1002)
    lasts, is_open = var(3600) + var(0), b"\x02" + blob(b"USD\x00")
    reserve = blob(account_key(1001)) + is_open + b"\x04" + var(OWNER) + var(100) + lasts
    check = blob(account_key(1002)) + is_open + b"\x00"
    return (
        b"\x00\x00"
        + blob(record_key(1001, "padded"))
        + blob(b"\x00\x00" + lasts + blob(held))
        + b"\x02"
        + reserve
        + check
        + b"\x00"
    )


def capture(number: int) -> None:
    lab.ok(
        HOLD + "/capture", {"id": f"part-{number}", "amount": 1, "final": False, "metadata": "m" * 2000}, role=tenant
    )


if STORED:
    labs.BINARY = old_binary("05fafd51", "TALLYDB_PREVIOUS")
    wire.FORMAT = wire.format_of(labs.BINARY)
with Lab(*FLAGS) as lab:
    lab.open([1], allow_negative=True)
    lab.open([1001, 1002])
    lab.ok("/v1/transfers", transfer("deposit", 1, 1001, 1000))
    tenant = lab.ok("/v1/admin/tokens", {"name": "shop", "role": "app", "accounts": "1000-1999"})["token"]
    answer = Connection(lab, role=tenant).ask(padded_hold(), ANYWHERE)
    if lab.call(HOLD, role=tenant)[0] == 404:
        (holds if PADDING and not STORED else undecided)(f"the hold was refused: {answer and answer[:80]}")

    for number in range(CAPTURES):
        capture(number)
    if STORED:
        must(lab, "lab down")
        labs.BINARY = BINARY
        must(lab, "lab up")
        until(lambda: lab.call("/v1/accounts/1001", node=2, role=tenant)[0] == 200, 60)

    if "memory" in sys.argv:
        before = rss_mib(lab.node(2)["pid"], "VmHWM")
        status, found = lab.call(HOLD, node=2, role=tenant)
        peak = rss_mib(lab.node(2)["pid"], "VmHWM")
        said = f"one look-up ({status}) took the peak of a node of {MEMORY_MIB} MiB from {before} to {peak} MiB"
        is_whole = len(found.get("captures", [])) == CAPTURES
        (broken if peak > MEMORY_MIB * 1.2 or not lab.alive(2) or not is_whole else holds)(said)

    place = lab.dir + "/backup"
    if (done := lab.cli("backup", "--to", place)).returncode:
        broken(f"the backup exits with {done.returncode}: {done.stderr.splitlines()[-1:]}")
    with Lab(*FLAGS, "--", f"--backup-places={lab.dir}/elsewhere") as new:
        try:
            done = new.cli("restore", "--from", place, timeout=60)
            ending = done.returncode and f"exits with {done.returncode} ({done.stderr.splitlines()[-1]})"
        except subprocess.TimeoutExpired as stuck:
            print((stuck.stderr or b"").decode()[-400:])
            ending = "has not ended after 60 s"
        status, account = new.call("/v1/accounts/1")
        if ending or account.get("balance") != "-1000":
            broken(f"the backup succeeded, but its restore {ending}, and a read of account 1 then gets {status}")
    holds("the backup was restored")
