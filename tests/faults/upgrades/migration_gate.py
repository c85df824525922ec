"""Release 0.1.0 (TALLYDB_OLD) stores a decline with two debits, and captures that take nothing from a later tenant,
behind many other transfers. From the first request on, their ids are taken under each of their accounts, and the
tenant's feed has each capture once.

    disks    the cluster is upgraded
    killed   its nodes are then killed in turn
    twice    it runs on 05fafd51 (TALLYDB_PREVIOUS) in between
    backup   its backup is restored into a new cluster
"""

import signal

import lab as labs
from lab import Lab, transfer, undecided, until
from steps import PART, Json, conclude, must, old_binary

FLAGS = "--secure", "--nodes", 3, "--zones", 3, "--memory-mib", 512
CAPTURES = {"subsidy": {903: -10, 1002: 10}, "outside": {903: -10, 904: 10}}


def legs(amounts: dict[int, int]) -> list[Json]:
    return [{"account": account, "amount": amount} for account, amount in amounts.items()]


def settled(lab: Lab, path: str, body: Json | None = None, role: str = "admin") -> Json:
    def answer() -> Json | None:
        status, reply = lab.call(path, body, role=role)
        return None if status in (0, 429, 503, 504) else reply

    return dict(until(answer, 120) or undecided("no answer"))


def fill(lab: Lab) -> None:
    lab.open([*range(1, 101), 903, 904, 1001, 1002], allow_negative=True)
    lab.open([905])
    for account in 25, 50, 75, 1000:
        lab.ok("/v1/admin/split", {"account": account})
    for batch in range(10):
        joint = [{"id": f"{batch}-{n}", "legs": legs({1 + n % 98: -1, 99: -1, 100: 2})} for n in range(5000)]
        lab.ok("/v1/transfers/batch", {"transfers": joint})
    if lab.call("/v1/transfers", {"id": "split", "legs": legs({905: -5, 1001: -5, 1002: 10})})[0] != 422:
        undecided("the transfer was not declined")
    hold = {"id": "order", "legs": legs({903: -20, 1001: -90, 1002: 100, 904: 10}), "expires_in_ms": 3_600_000}
    lab.ok("/v1/holds", hold)
    for id, amounts in CAPTURES.items():
        lab.ok("/v1/accounts/903/holds/order/capture", {"id": id, "final": False, "legs": legs(amounts)})


def faults_of(lab: Lab) -> list[str]:
    faults = []
    for id in "split", *CAPTURES:
        reply = settled(lab, "/v1/transfers", transfer(id, 1001, 1002, 1))
        if reply.get("code") != "id_conflict":
            faults.append(f"another transfer with the id {id} gets {reply}")
    token = {"name": "shop", "role": "auditor", "accounts": "1000-1999"}
    tenant = settled(lab, "/v1/admin/tokens", token)["token"]
    fed = [it["id"] for it in settled(lab, "/v1/changes", role=tenant)["changes"] if "id" in it]
    return faults + [f"the tenant's feed has {fed}"] * (fed != ["order", *CAPTURES])


new, labs.BINARY = labs.BINARY, old_binary()
with Lab(*FLAGS) as old:
    fill(old)
    if PART == "backup":
        must(old, "backup", "--to", place := f"{old.dir}/backups")
    must(old, "lab down")
    if PART == "twice":
        labs.BINARY = old_binary("05fafd51", "TALLYDB_PREVIOUS")
        must(old, "lab up")
        settled(old, "/v1/accounts/1001?effective_through=2026-01-01")
        must(old, "lab down")
    labs.BINARY = new
    if PART == "backup":
        with Lab(*FLAGS) as restored:
            must(restored, "restore", "--from", place)
            found = faults_of(restored)
    else:
        must(old, "lab up")
        for node in (1, 2, 3) if PART == "killed" else ():
            old.signal(signal.SIGKILL, node)
            until(lambda node=node: not old.alive(node), 10)
            must(old, "lab up")
        found = faults_of(old)
conclude(found, "each id was taken from the first request on, and the feed had each capture once")
