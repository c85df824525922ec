"""A node is paused before an import begins, and wakes long after that was killed. It must refuse look-ups.

--control does not pause it.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from halfway import ONE, import_and_kill, long_export
from lab import Lab, broken, holds, undecided, until
from steps import CONTROL

LOOK_UPS = "/v1/accounts/2", "/v1/accounts/1/transfers/last", "/v1/transfers?reference=order-17"

with Lab(*ONE) as old, Lab("--nodes", 3, "--zones", 3, "--memory-mib", 256) as new:
    export = long_export(old)
    if not until(lambda: new.call(LOOK_UPS[0], node=3)[0] == 404, 30):
        undecided("node 3 does not serve")
    time.sleep(1)
    if not CONTROL:
        new.signal(signal.SIGSTOP, 3)
    try:
        until(lambda: new.call(LOOK_UPS[0])[0] == 404, 30)
        import_and_kill(new, export, finishes=False)
        time.sleep(5)
        with ThreadPoolExecutor(12) as pool:
            asked = [(path, pool.submit(new.call, path, node=3)) for path in LOOK_UPS * 4]
            time.sleep(0.5)
            new.signal(signal.SIGCONT, 3)
    finally:
        new.signal(signal.SIGCONT, 3)
    answers = [(path, it.result()) for path, it in asked]
    wrong = {
        f"{path} is {status} {answer.get('balance', '')}".strip()
        for path, (status, answer) in answers
        if status in (200, 404)
    }
    if wrong:
        broken(
            f"5 s after its peers refused look-ups, and with a balance of 107 in the export: {'; '.join(sorted(wrong))}"
        )
    holds("every look-up was refused")
