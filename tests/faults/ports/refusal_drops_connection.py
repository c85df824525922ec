"""Bug 1063. A POST that is refused as `history_changed` has its connection closed, with no word of that, under the
next request.

The client sends the head and then the body, as Python's `http.client` and many others do. Its next payment, on the same
connection, gets no answer. With --control the first request is refused for its token's role instead.
"""

import http.client
import json
import ssl
import sys
import time

from lab import Lab, broken, holds, transfer, undecided

TRIES = 10

with Lab("--secure", "--nodes", "1", "--zones", "1", "--memory-mib", "256") as lab:
    lab.open([1], allow_negative=True)
    lab.open([2])
    context, tokens = ssl.create_default_context(cafile=lab.info["ca"]), lab.info["tokens"]
    good = {"Content-Type": "application/json", "Authorization": "Bearer " + tokens["app"]}
    wrong = (
        {"Authorization": "Bearer " + tokens["auditor"]}
        if "--control" in sys.argv
        else {"tallydb-history-seen": "of-another-cluster"}
    )
    lost = []
    for number in range(TRIES):
        link = http.client.HTTPSConnection(lab.node(1)["http"], timeout=20, context=context)
        body = json.dumps(transfer(f"pay-{number}", 1, 2, 5)).encode()
        link.putrequest("POST", "/v1/transfers")
        for name, value in {**good, **wrong, "Content-Length": len(body)}.items():
            link.putheader(name, value)
        link.endheaders()
        time.sleep(0.1)
        try:
            link.send(body)
            refusal = link.getresponse()
            refusal.read()
        except (OSError, http.client.HTTPException) as error:
            lost.append(f"the refusal itself: {error!r}")
            continue
        if refusal.status // 100 != 4:
            undecided(f"the first request got {refusal.status}")
        try:  # After `Connection: close`, this opens a new connection by itself.
            link.request("POST", "/v1/transfers", body, good)
            if (status := link.getresponse().status) != 200:
                undecided(f"the payment got {status}")
        except (OSError, http.client.HTTPException) as error:
            lost.append(f"the payment after a {refusal.status}: {error!r}")
        link.close()
    if lost:
        broken(f"{len(lost)} of {TRIES} connections were closed with no notice, and lost {lost[0]}")
    holds(f"each of {TRIES} payments that followed a refusal was answered")
