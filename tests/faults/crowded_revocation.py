"""An auditor keeps a node's gateway full, with reads that wait for their moment. Revocations must still reach that node in about a second."""
import http.client, multiprocessing, ssl, threading

from lab import *

FLOODERS, ACCOUNTS, AHEAD_NS, REVOCATIONS, LIMIT_S = 100, 1024, 1_400_000_000, 12, 2

with Lab("--secure", "--nodes", "3", "--memory-mib", "256") as lab:
    accounts, filled = list(range(1, ACCOUNTS + 1)), multiprocessing.Event()
    lab.open(accounts)
    tokens = {name: lab.ok("/v1/admin/tokens", {"name": name, "role": "app"})["token"] for name in map("t{}".format, range(REVOCATIONS))}
    offset = int(lab.ok("/v1/balances", {"accounts": [1]})["timestamp"]) - time.monotonic_ns()
    info, address = lab.info, lab.node(1)["http"]

    def flood():
        link = http.client.HTTPSConnection(address, context=ssl.create_default_context(cafile=info["ca"]))
        while True:
            body = json.dumps({"accounts": accounts, "at": str(offset + time.monotonic_ns() + AHEAD_NS)})
            link.request("POST", "/v1/balances", body, {"Authorization": "Bearer " + info["tokens"]["auditor"]})
            reply = link.getresponse()
            reply.read()
            if reply.status == 429:
                filled.set()

    def crowd() -> None:
        signal.signal(signal.SIGTERM, signal.SIG_DFL)
        for _ in range(FLOODERS):
            threading.Thread(target=flood).start()

    # In this process, the flood's threads would hold up the probe below for seconds.
    flooders = multiprocessing.get_context("fork").Process(target=crowd, daemon=True)
    flooders.start()
    if not filled.wait(30):
        undecided("the gateway never filled")
    delays = []
    for name, token in tokens.items():
        lab.ok("/v1/admin/tokens/revoke", {"name": name}, node=2)
        began = time.monotonic()
        until(lambda: lab.call("/v1/accounts/1", role=token)[0] == 401, 30)
        delays.append(time.monotonic() - began)
    flooders.kill()
    (broken if max(delays) > LIMIT_S else holds)(f"the slowest revocation took {max(delays):.1f} s")
