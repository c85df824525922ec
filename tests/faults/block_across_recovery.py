"""A SQL transaction block is open on a node that runs on while three disks are lost, and the cluster goes on from survivors
that lack a transfer. The block has seen the payer's side of it, so it must see the payee's too, or fail. A new block must work.
"""
from rig import *

BALANCE = "SELECT balance FROM accounts WHERE id = {};\n"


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

    command = ["psql", "-XqAt", f"postgresql://auditor@{gateway.settings['pg_listen']}/tallydb"]
    psql = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    try:
        psql.stdin.write("BEGIN;\n")
        if (payer := balance(psql, 1)) != "-500":
            undecided(payer)
        for id in (1, 2, 3):
            rig[id].kill()
        for id in (1, 2, 3):
            rig[id].empty()
        for node in (rig[4], survivor, rig[1], rig[2], rig[3]):
            node.start()
        until(lambda: all(re.search(r"^tallydb_replicas [2-9]", str(rig[id].call("/metrics")[1]), re.M) for id in (1, 2, 3)), 60)
        time.sleep(2)
        rig[2].kill(signal.SIGTERM), rig[2].start("--trust-disk")
        if not rig.ready(90):
            undecided(rig.cli("status")[1])

        if "before a recovery" not in (payee := balance(psql, 2)):
            broken(f"the block saw the payer at {payer}, and the payee at {payee}")
        psql.stdin.write("ROLLBACK;\nBEGIN;\nSELECT 1 WHERE false;\n")
        psql.stdin.flush()
        time.sleep(2)
        if (payee := balance(psql, 2)) != "0":
            broken(f"a new block got {payee}")
    finally:
        psql.kill()
    holds("the block failed, and a new one saw the books that survived")
