"""An HTTP/1.1 request whose head is over 64 KiB must be refused.

With --control the head is within the limit, and must be served.
"""

import http.client

from lab import Lab, broken, holds
from steps import CONTROL

SIZE, TRIES = 60_000 if CONTROL else 100_000, 20


def is_served(lab: Lab) -> bool:
    link = http.client.HTTPConnection(lab.node(1)["http"], timeout=30)
    try:
        link.request("GET", "/healthz", headers={"x-padding": "x" * SIZE})
        return link.getresponse().status == 200
    except ConnectionError:
        return False
    finally:
        link.close()


with Lab("--nodes", "1", "--zones", "1", "--memory-mib", "256") as lab:
    served = sum(is_served(lab) for _ in range(TRIES))
    (holds if served == (TRIES if CONTROL else 0) else broken)(f"{served} of {TRIES} heads of {SIZE} bytes were served")
