"""One range goes on from survivors that are behind, while others keep the rest of a transfer. The books still balance.
`recover verify` must keep the cluster shut, and after the way out that it names, sending again must pay once.

    record      the range with a busy payer's ids goes back
    reference   the range with the accounts goes back, and not the one with the references
    refund      the range with the references and the reversals' allowances goes back
    key         the range with users' keys goes back, and a transfer that wrote one keeps all else
    action      the range with the action log goes back, and a change to an account keeps all else

With `control` the survivors have missed nothing, and the cluster must open. With `later`, the last range splits and
the recovery is repeated before the last check. With `expired`, old versions are gone by then, so the way out is an older backup.
"""
from types import SimpleNamespace

from recovery import relabel, verify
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
    """Only what is to go back has replicas on nodes 1 to 3."""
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
    # Placement may have cut at the payer's first key, and then its lowest ids lie in the second range of the ledger.
    doomed = {"record": ranges[1:3], "reference": ranges[1:2]}.get(MODE, ranges[-1:])
    for id in ranges:
        for old in (1, 2, 3):
            source, target = (old + 5, old) if id in doomed else (old, old + 5)
            cli(rig, "range", "move", id, "--from", source, "--to", target)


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
    relabel(rig, lost=(1, 2, 3))
    if IS_LATER:
        verify(rig), cli(rig, "range", "split", 2000), relabel(rig, lost=())
    print(verified := verify(rig))
    if verified["open"] != CONTROL:
        broken("a false alarm" if CONTROL else "the cluster is open, though a transfer is torn")
    if not CONTROL and any(rig[4].call(*it)[0] // 100 == 2 for it in [("/v1/accounts/1",), ("/v1/transfers", transfer("new", 1, 2, 1))]):
        broken("a torn cluster serves")
    if CONTROL:
        send_again(rig, acknowledged)
    cli(rig, "backup", "--to", f"{rig.dir}/{'late' if IS_EXPIRED else 'backup'}")
    for node in rig.all:
        node.kill()
    with Rig(3, fs=None) as restored:
        restored.found()
        cli(restored, "restore", "--from", f"{rig.dir}/backup")
        cli(restored, "range", "verify", "--transactions")
        send_again(restored, acknowledged)
