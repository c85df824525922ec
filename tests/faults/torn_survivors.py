"""One range goes on from survivors that are behind, while others keep the rest of a transfer. The books still balance.
The runbook's checks must refuse, and after the way out that they name, sending again must pay once.

    record      the range with a busy payer's ids goes back
    reference   the range with the accounts goes back, and not the one with the references
    refund      the range with the references and the reversals' allowances goes back
    key         the range with users' keys goes back, and a transfer that wrote one keeps all else
    action      the range with the action log goes back, and a change to an account keeps all else

With `control` the survivors have missed nothing, and the checks must pass. With `later`, another key is written
and the last range splits before the checks. With `expired`, old versions are gone by then, so the way out is an older backup.
"""
from types import SimpleNamespace

from rig import *
from wire import Connection, field

MODE, CONTROL = sys.argv[1], sys.argv[2:] == ["control"]
IS_LATER, IS_EXPIRED = "later" in sys.argv, "expired" in sys.argv
POLICY = {"hold": "1h", "merge_after": "1h", "repair_after": "1h", **({"split_bytes": 150000} if MODE == "record" else {})}
PAYMENT = transfer("a-rent", 1, 2, 500, **({"reference": "invoice-7"} if MODE in ("reference", "refund") else {}))
SENT = [PAYMENT] + ([transfer("refund", 2, 1, 500, reverses={"payer": 1, "id": "a-rent"})] if MODE == "refund" else [])


def cli(rig, *args):
    for _ in range(20):
        status, output = rig.cli(*args)
        if status == 0:
            return output
        time.sleep(1)
    undecided(f"{args}: {output}")


def balances(rig):
    return [int(it["balance"]) for it in rig.ok("/v1/balances", {"accounts": [1, 2]})["balances"]]


def pay_with_a_key(rig):
    legs = field(2, field(1, 1) + field(2, 999)) + field(2, field(1, 2) + field(2, 1000))  # -500 and 500, in zigzag
    commit(rig, field(5, field(1, b"order") + field(2, b"paid")) + field(6, field(1, b"a-rent") + legs))


def put(rig, key):
    commit(rig, field(1, key) + field(5, field(1, key) + field(2, b"set")))


def commit(rig, request):
    link = Connection(SimpleNamespace(info={}, node=lambda id: {"grpc": rig[id].grpc}))
    stream = link.open("Keys/Commit")
    link.send(stream, request, end=True)
    until(lambda: link.pump(0.01) or stream in link.ended, 30)
    if b"committed" not in link.data[stream]:
        undecided(f"the transaction got {bytes(link.data[stream])}")


def send(rig):
    if MODE == "key":
        return pay_with_a_key(rig)
    if MODE == "action":
        cli(rig, "account", "freeze", 3, "--id", "fraud")
    for sent in SENT:
        try:
            rig.ok("/v1/transfers", sent)
        except TimeoutError as error:
            (broken if ": 422" in str(error) else undecided)(str(error))


def place_ranges(rig):
    """Only the range that is to go back has replicas on nodes 1 to 3."""
    if MODE == "record":
        for batch in range(4):
            rig.ok("/v1/transfers/batch", {"transfers": [transfer(f"m{batch}-{n}", 1, 3, 1, metadata=os.urandom(150).hex()) for n in range(150)]})
        time.sleep(15)
    else:
        cli(rig, "range", "split", 1000)
    for id in (6, 7, 8):
        rig.add(id, zone=id - 5).start()
    rig.ready(60), time.sleep(5)
    ranges = [it["id"] for it in json.loads(cli(rig, "range", "list", "--json"))["ranges"]]
    for id in ranges:
        for old in (1, 2, 3):
            source, target = (old + 5, old) if id == ranges[1 if MODE in ("record", "reference") else -1] else (old, old + 5)
            cli(rig, "range", "move", id, "--from", source, "--to", target)


def go_on_from_the_survivors(rig):
    for id in (4, 5, 1, 2, 3):
        rig[id].kill()
    for id in (1, 2, 3):
        rig[id].empty()
    for id in (4, 5, 1, 2, 3):
        rig[id].start()
    until(lambda: all(re.search(r"^tallydb_replicas [1-9]", str(rig[id].call("/metrics")[1]), re.M) for id in (1, 2, 3)), 60)
    time.sleep(2)
    rig[1].kill(signal.SIGTERM), rig[1].start("--trust-disk")
    if not rig.ready(90):
        undecided(rig.cli("status")[1])
    rig[1].kill(signal.SIGTERM), rig[1].start(), rig.ready(60)


def verdict(rig):
    """Nothing if `range verify` passes, and else the moment that it says to go back to."""
    for _ in range(20):
        status, output = rig.cli("range", "verify")
        if (found := re.search(r"--at (\d+)", output)) or status == 0:
            print(output)
            return status and found[1]
        time.sleep(1)
    undecided(output)


def send_again(rig, acknowledged):
    send(rig)
    if (found := balances(rig)) != acknowledged:
        broken(f"the balances are {found}, and not {acknowledged}")
    holds("each transfer took effect once")


with Rig(fs=None, policy=POLICY, **({"retention": "4s"} if IS_EXPIRED else {})) as rig:
    rig.found()
    rig.ok("/v1/accounts/batch", {"accounts": [{"id": id, "allow_negative": True} for id in (1, 2, 3)]})
    place_ranges(rig)
    if IS_EXPIRED:
        cli(rig, "backup", "--to", f"{rig.dir}/backup")
    if not CONTROL:
        rig[4].kill(), rig[5].kill(), time.sleep(2)
    send(rig), time.sleep(3)
    acknowledged = balances(rig)
    go_on_from_the_survivors(rig)
    if IS_LATER:
        put(rig, b"later"), cli(rig, "range", "split", 2000)
    cli(rig, "audit")
    moment = verdict(rig)
    if bool(moment) == CONTROL:
        broken("a false alarm" if CONTROL else "the runbook's checks pass, though a transfer is torn")
    if CONTROL:
        send_again(rig, acknowledged)
    if not IS_EXPIRED:
        cli(rig, "backup", "--to", f"{rig.dir}/backup")
    for node in rig.all:
        node.kill()
    with Rig(3, fs=None) as restored:
        restored.found()
        cli(restored, "restore", "--from", f"{rig.dir}/backup", *([] if IS_EXPIRED else ["--at", moment]))
        cli(restored, "range", "verify", "--transactions")
        send_again(restored, acknowledged)
