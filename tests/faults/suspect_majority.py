"""Three of five nodes stop at once for damage, and start again while another node's leases still run.

Every range then seems to be served without each of them, but none can spare all three. Afterwards one
node alone stops like that, and must give its store up. The arguments go to `tallydb lab up`.
"""
import glob, subprocess, sys

from lab import *


def restart_as_suspects(nodes):
    lab.signal(signal.SIGKILL, *nodes)
    for node in nodes:
        with open(f"{lab.dir}/data/node{node}/suspect", "w") as file:
            file.write("a bad block")
    until(lambda: not any(map(lab.alive, nodes)), 10)
    starts = [subprocess.Popen([BINARY, "lab", "start", "--dir", lab.dir, str(node)], stdout=subprocess.DEVNULL) for node in nodes]
    for start in starts:
        start.wait()
    until(lambda: not glob.glob(f"{lab.dir}/data/*/suspect"), 60)


def balance():
    status, reply = lab.call("/v1/accounts/2", node=5)
    return status == 200 and int(reply["balance"])


with Lab("--memory-mib", "512", *sys.argv[1:]) as lab:
    set_aside = lambda: sorted(path.split("/")[-2] for path in glob.glob(f"{lab.dir}/data/*/damaged-*"))
    lab.open([1, 2], allow_negative=True)
    lab.ok("/v1/transfers", transfer("one", 1, 2, 1))
    for each in lab.ok("/v1/ranges")["ranges"]:
        lab.ok("/v1/admin/lease", {"range": each["id"], "to": 5})
    restart_as_suspects([1, 2, 3])
    if len(set_aside()) == 3 or until(balance, 60) != 1:
        broken(f"stores that the ranges could not spare were set aside: {set_aside()}")
    if not until(lambda: lab.cli("status").returncode == 0, 90):
        broken("the cluster did not come back whole")
    restart_as_suspects([4])
    if "node4" not in set_aside():
        broken("a store that the ranges could spare was kept")
    holds(f"stores set aside: {set_aside()}")
