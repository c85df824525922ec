"""Faults and load for the cases that judge a cluster by other people's tools."""
import itertools
import random
import shlex
import threading
from contextlib import contextmanager
from pathlib import Path

from lab import *

ROOT = Path(__file__).resolve().parents[2]
SQL_TESTS = ROOT / "crates/tallydb/tests/ports/sql"


def use_sql_tools():
    """Starts the case again in the Python environment that has psycopg and DuckDB."""
    if not os.environ.get("HAS_SQL_TOOLS"):
        find = f'cd {shlex.quote(str(ROOT))} && . scripts/toolchain.sh && needs {shlex.quote(str(SQL_TESTS))}/requirements.txt && echo "$venv"'
        python = subprocess.check_output(["bash", "-ec", find], text=True).strip() + "/bin/python"
        os.execve(python, [python, "-B", *sys.argv], os.environ | {"HAS_SQL_TOOLS": "yes"})


def order(lab, verb, *args):
    done = lab.cli(verb, *args)
    if done.returncode:
        raise RuntimeError(f"{verb} {args}: {done.stderr[-300:]}")


def await_ready(lab):
    is_ready = lambda: all(lab.call("/readyz", node=int(node["id"]))[0] == 200 for node in lab.info["nodes"])
    if not until(is_ready, 120):
        raise RuntimeError("the nodes did not become ready")


def insist(lab, path, body=None):
    def attempt():
        status, reply = lab.call(path, body, node=random.randint(1, 5))
        return [reply] if status // 100 == 2 else []
    (reply,) = until(attempt, 120) or undecided(f"{path} was never answered")
    return reply


def statement(lab, account):
    entries, cursor = [], ""
    while True:
        page = insist(lab, f"/v1/accounts/{account}/entries?limit=1000{cursor}")
        entries += page["entries"]
        if not page.get("next"):
            return entries
        cursor = f"&cursor={page['next']}"


def upset(lab, accounts, seed=1):
    """Makes each kind of fault twice in a lab of five nodes, around the ranges of these accounts. Returns how many it made."""
    rng = random.Random(seed)

    def range_of(account):
        return insist(lab, f"/v1/ranges?account={account}")["ranges"][0]

    def kill(*nodes, empty=False):
        for node in nodes:
            order(lab, "lab kill", node)
            if empty:
                shutil.rmtree(lab.node(node)["data_dir"])
                os.mkdir(lab.node(node)["data_dir"])
        time.sleep(rng.uniform(0.5, 2))
        for node in nodes:
            order(lab, "lab start", node)

    def for_a_while(begin, end):
        order(lab, *begin)
        time.sleep(3)
        order(lab, *end)

    def split_and_merge(leader):
        account = rng.choice(accounts)
        insist(lab, "/v1/admin/split", {"account": account})
        kill(leader)
        await_ready(lab)
        lab.cli("range merge", range_of(account)["id"])  # It may be refused.

    faults = 2 * [
        kill,
        lambda leader: kill(leader, empty=True),
        lambda _: kill(*rng.sample(range(1, 6), 3)),
        lambda leader: for_a_while(["lab pause", leader], ["lab resume", leader]),
        lambda leader: for_a_while(["lab partition", leader], ["lab heal"]),
        split_and_merge,
    ]
    rng.shuffle(faults)
    for fault in faults:
        time.sleep(1)
        fault(int(range_of(rng.choice(accounts)).get("leader") or 1))
        await_ready(lab)
    return len(faults)


@contextmanager
def repeating(*acts):
    """Calls each act again and again on a thread of its own, while the block runs."""
    over, failures = threading.Event(), []

    def repeat(act):
        try:
            while not over.is_set():
                act()
        except Exception as failure:
            failures.append(failure)

    threads = [threading.Thread(target=repeat, args=(act,), daemon=True) for act in acts]
    for thread in threads:
        thread.start()
    try:
        yield
    finally:
        over.set()
        for thread in threads:
            thread.join()
    if failures:
        raise failures[0]


def payer(lab, accounts):
    """An act that sends some payments among these accounts to any node, whatever comes of them."""
    numbers = itertools.count()

    def pay():
        batch = [transfer(f"load{next(numbers)}", *random.sample(accounts, 2), random.randint(1, 99)) for _ in range(10)]
        lab.call("/v1/transfers/batch", {"transfers": batch}, node=random.randint(1, 5), timeout=1)
        time.sleep(0.02)
    return pay
