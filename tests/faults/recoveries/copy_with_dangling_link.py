"""A node's files are moved with `cp -a`. Beside its store lies a relative link that then leads nowhere.

The node must start and catch up. With --control there is no link.
"""

import os
import signal
import subprocess

from lab import Lab, broken, holds, transfer, until
from steps import CONTROL

with Lab("--nodes", 3, "--zones", 3, "--memory-mib", 512) as lab:
    lab.open([1, 2], allow_negative=True)
    lab.ok("/v1/transfers", transfer("a", 1, 2, 5))
    lab.signal(signal.SIGKILL, 3)
    until(lambda: not lab.alive(3), 10)
    data = f"{lab.dir}/data/node3"
    os.rename(data, f"{data}.old")
    subprocess.run(["cp", "-a", f"{data}.old", data], check=True)
    if not CONTROL:
        os.symlink("../logs-of-the-old-machine", f"{data}/logs")
    lab.cli("lab start", 3)
    if not until(lambda: lab.call("/v1/accounts/2", node=3)[0] == 200, 20):
        broken(f"the node does not come back: {list(lab.log_lines('cannot start'))[-1:]}")
    holds("the node came back")
