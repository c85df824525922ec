"""A SQL transaction block is open on a node that runs on while three disks are lost, and a new cluster is made of survivors
that lack a transfer. The block has seen the payer's side of it, so it must see the payee's too, or fail. A new block must work.
"""
from recovery import go_on_without
from rig import *

BALANCE = "SELECT balance FROM accounts WHERE id = {};\n"


def connect(node):
    command = ["psql", "-XqAt", f"postgresql://auditor@{node.settings['pg_listen']}/tallydb"]
    return subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)


def balance(psql, account):
    psql.stdin.write(BALANCE.format(account))
    psql.stdin.flush()
    return psql.stdout.readline().strip()


with Rig(fs=None) as rig:
    rig[5].settings["pg_listen"] = f"127.0.0.1:{free_port()}"
    rig.found()
    rig.ok("/v1/accounts/batch", {"accounts": [{"id": 1, "allow_negative": True}, {"id": 2}]})
    rig.add(6, zone=5, pg_listen=f"127.0.0.1:{free_port()}").start()
    if not rig.ready(60):
        undecided("node 6 did not join")
    time.sleep(5)
    # The gateway is whichever node of zone 5 has no replica of the accounts.
    replicas = rig.ok("/v1/ranges?account=1")["ranges"][0]["replicas"]
    gateway, survivor = (rig[6], rig[5]) if 5 in replicas else (rig[5], rig[6])
    rig[4].kill(), survivor.kill()
    time.sleep(3)
    rig.ok("/v1/transfers", transfer("lost", 1, 2, 500))

    psql = connect(gateway)
    try:
        psql.stdin.write("BEGIN;\n")
        if (payer := balance(psql, 1)) != "-500":
            undecided(payer)
        # The operator overlooks the gateway. Its seeds are then of the new cluster, and refuse it.
        del rig.nodes[gateway.id]
        go_on_without(rig, lost=(1, 2, 3, gateway.id))
        if "no leaseholder could serve" not in (payee := balance(psql, 2)):
            broken(f"the block saw the payer at {payer}, and the payee at {payee}")

        psql.kill(), gateway.kill(), gateway.empty(), gateway.start()
        until(gateway.ready, 60)
        psql = connect(gateway)
        psql.stdin.write("BEGIN;\n")
        if (payee := balance(psql, 2)) != "0":
            broken(f"a new block got {payee}")
    finally:
        psql.kill()
    holds("the block failed, and a new one saw the books that survived")
