"""Exit code 4 says that nothing changed, so no command may give it after it has changed something."""
from lab import Lab, broken, holds, undecided

with Lab("--nodes", "7", "--memory-mib", "256") as lab:  # Nodes 6 and 7 share the zones of 1 and 2.
    lab.open([1, 100], allow_negative=True)
    lab.open([2, 101])
    lab.ok("/v1/admin/split", {"account": 100})
    directory = lab.ok("/v1/ranges")["ranges"][0]
    for held, wanted in [(directory, (1, 2)), (lab.range_of(1), (1, 2)), (lab.range_of(100), (6, 7))]:
        for node in wanted:
            lab.ok("/v1/admin/move", {"range": held["id"], "from": (node + 5) % 10, "to": node})
    for node in 5, 6, 7:
        lab.cli("lab kill", node)

    # In each, the first write's range is up and the second's is down.
    batch = lab.cli("transfer batch", "a,1=-500,2=500", "b,100=-1,101=1")
    opening = lab.cli("account open", 3, 103)
    if lab.ok("/v1/accounts/2")["balance"] != "500" or lab.call("/v1/accounts/3")[0] != 200:
        undecided("the first writes did not take effect")
    codes = batch.returncode, opening.returncode
    (holds if codes == (5, 5) else broken)(f"commands that did half their work exited with {codes}")
