"""The nodes are silent for a few seconds during an import. Blocks of SQL begin during the pause, and read once the
import has ended. None may get a part of the books.

With --control no node is paused.
"""

import signal
import subprocess
import time

from halfway import ONE, import_and_kill, long_export
from lab import Lab, undecided
from steps import CONTROL, conclude, must, sql_rows

BOOKS = "SELECT (SELECT count(*) FROM transfers), (SELECT balance FROM accounts WHERE id = 2)"


def connect(address: str) -> subprocess.Popen[str]:
    command = ["psql", "--no-psqlrc", "--quiet", "-At", f"postgresql://auditor@{address}/tallydb"]
    session = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    send(session, "\\echo connected")
    assert session.stdout
    return session if session.stdout.readline() == "connected\n" else undecided("psql did not connect")


def send(session: subprocess.Popen[str], line: str) -> None:
    print(line, file=session.stdin, flush=True)


with Lab(*ONE) as old, Lab("--nodes", 3, "--zones", 3, "--memory-mib", 256) as new:
    export = long_export(old)
    import_and_kill(new, export, finishes=False)
    sessions = [connect(new.node(id)["pg"]) for id in (1, 2)]
    for session in sessions:
        send(session, "SELECT count(*) FROM accounts;")
    time.sleep(2)
    if not CONTROL:
        new.signal(signal.SIGSTOP, 1, 2, 3)
    for session in sessions:
        send(session, "BEGIN; SELECT 1 WHERE false;")
    time.sleep(5)
    new.signal(signal.SIGCONT, 1, 2, 3)
    time.sleep(5)
    must(new, "import", export)
    answers = [it.communicate(f"{BOOKS}; ROLLBACK; {BOOKS};\n", timeout=120)[0].split() for it in sessions]
    wanted = "|".join(sql_rows(old, BOOKS)[0])
    faults = [f"SQL gives {got} for {wanted}" for got in answers if set(got) != {wanted}]
    conclude(faults, "each block was refused, or had all of the books")
