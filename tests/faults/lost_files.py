"""Three of five nodes commit payments alone, and are killed. Each then loses a part of its store.

    batch    a stretch amid the log, and all the mirror     nothing is lost
    log      the log's files, but not their mirrors         nothing is lost
    table    a table file, and all the spares               nothing is lost
    engine   the engine's manifest, and all the spares      nothing is given up; without the engines, `recover` loses nothing
    end      the end of the log, and all the mirror         the cluster refuses, and says why
"""
import glob, os, shutil, subprocess, sys

import log_files
from lab import *

HURT, LAGGING, (PART,) = [1, 2, 3], [4, 5], sys.argv[1:]


def find(pattern, text, kind=b""):
    for path in glob.glob(pattern):
        try:
            with open(path, "rb") as file:
                contents = file.read()
                if kind in contents and (place := contents.find(text.encode())) >= 0:
                    return path, place
        except FileNotFoundError:
            pass


def find_pages(store):
    """The engine's manifest can have the text too, but is in another column family."""
    return find(f"{store}/engine/*.sst", "early payment", b"nameblocks")


def spoil(store, node):
    shutil.rmtree(f"{store}/engine/spare")
    if PART != "log":
        shutil.rmtree(f"{store}/log/mirror")
    if PART in ("batch", "end"):
        path, place = log_files.find(store, f"late payment {node * 5}.")
        with open(path, "r+b") as file:
            file.seek(place)
            file.write(bytes(512)) if PART == "batch" else file.truncate()
    lost = {"log": log_files.first_copies(store), "engine": glob.glob(f"{store}/engine/MANIFEST-*"),
            "table": [find_pages(store)[0]]}
    for path in lost.get(PART, []):
        os.remove(path)


def pay(id, metadata):
    if not until(lambda: lab.call("/v1/transfers", transfer(id, 1, 2, 1, metadata=metadata))[0] // 100 == 2, 60):
        undecided("no payment")


def balance():
    status, reply = lab.call("/v1/accounts/2", node=4)
    return int(reply["balance"]) if status == 200 else None


with Lab("--memory-mib", "512") as lab:
    store = lambda node: f"{lab.dir}/data/node{node}/store"
    lab.open([1, 2], allow_negative=True)
    pay("early", "early payment")
    lab.ok("/v1/admin/split", {"account": 900})  # A split has the engines flush soon.
    if not until(lambda: all(find_pages(store(node)) for node in HURT + LAGGING), 120):
        undecided("the history was not flushed")
    time.sleep(2)
    for node in LAGGING:
        lab.cli("lab kill", node)
    for n in range(20):
        pay(f"t{n}", f"late payment {n}.")
    time.sleep(2)
    lab.signal(signal.SIGKILL, *HURT)
    until(lambda: not any(map(lab.alive, HURT)), 10)
    for node in HURT:
        spoil(store(node), node)
    for node in HURT + LAGGING:
        lab.cli("lab start", node)

    if PART == "engine":
        time.sleep(15)
        if (found := balance()) is not None:
            broken(f"a balance of {found} was served without the nodes that have the payments")
        if glob.glob(f"{lab.dir}/data/*/damaged-*") or not list(lab.log_lines("keeping a damaged store")):
            broken("stores that the ranges cannot spare were not kept")
        # What the runbook has an operator do.
        for node in HURT:
            lab.cli("lab kill", node)
            os.renames(f"{store(node)}/engine", f"{lab.dir}/data/node{node}/damaged-1/engine")
            lab.cli("lab start", node)
    if PART in ("engine", "end"):
        time.sleep(15)
        if (found := balance()) is not None:
            broken(f"a balance of {found} was served by stores that have forgotten")
        if "A lost majority" not in str(lab.call("/readyz")[1]):
            broken(f"it does not say why: {lab.call('/readyz')}")
        if not all(os.listdir(f"{lab.dir}/data/node{node}/damaged-1") == [PART.replace("end", "log")] for node in HURT):
            broken("more was set aside than was damaged")
        if PART == "end":
            holds("the cluster refuses, and says why")
        if (done := lab.cli("lab recover")).returncode:
            broken(f"it cannot be recovered: {done.stderr}")
    elif glob.glob(f"{lab.dir}/data/*/damaged-*"):
        broken("a store was set aside")
    if (found := until(balance, 120)) != 21:
        broken(f"the balance is {found}, and not 21")
    if not until(lambda: lab.cli("range verify").returncode == 0 and lab.cli("status").returncode == 0, 120):
        broken("the replicas were not repaired")
    holds("no payment was lost")
