"""Runs the commands of the runbook's "A lost majority" on a rig, word for word, with stand-ins for ssh, sudo and
systemctl.
"""

import os
import re
import signal
import subprocess
import time

from lab import BINARY, undecided
from rig import Node, Rig

STAND_INS = r"""
ssh() {
    local machine=${1%.example.com} command="${*:2}"
    local n=${machine#db}
    command=${command//\/etc\/tallydb\/tallydb.toml/$RIG/n$n.toml}
    command=${command//\/run\/tallydb/$RUN/n$n}
    eval "${command//\/var\/lib\/tallydb/$RIG/n$n}"
}
sudo() { if [[ $1 == -u ]]; then shift 2; fi; "$@"; }
systemctl() {
    echo "$1 $n" >"$RIG/ask.new"; mv "$RIG/ask.new" "$RIG/ask"
    for _ in {1..3000}; do [ -e "$RIG/ask" ] || return 0; sleep 0.02; done
}
tallydb() { "$TALLYDB" "$@"; }
config=/etc/tallydb/tallydb.toml
"""


def text() -> str:
    with open("docs/operators/lost-majority.md") as file:
        return file.read().split("\n## ")[0]


def start(rig: Rig, node: Node) -> None:
    """As `systemctl start`, on the node's file as it is now."""
    if not node.alive:
        node.process = rig.spawn(["start", "--config", node.file], node.log_file)


def follow(rig: Rig, kept: str, lost: str, *steps: int, seconds: int = 60) -> str:
    """Returns what the last step printed, or nothing if it did not end."""
    os.makedirs(work := f"{rig.dir}/operator", exist_ok=True)
    env = {
        **os.environ,
        "RIG": rig.dir,
        "RUN": rig.runtime_dirs,
        "TALLYDB": BINARY,
        "kept": kept,
        "lost": lost,
        "TALLYDB_ADDRESS": ",".join(node.grpc for node in rig.all),
    }
    for step in steps:
        body = re.split(r"^\d+\. ", text(), flags=re.M)[step]
        commands = "\n".join(re.findall(r"^ {7}(.*)$", body, re.M)) or undecided(f"step {step} has no commands")
        with open(f"{rig.dir}/said", "w+") as said:
            shell = subprocess.Popen(
                ["bash", "-c", STAND_INS + commands],
                cwd=work,
                env=env,
                stdout=said,
                stderr=said,
                start_new_session=True,
            )
            deadline = time.monotonic() + seconds
            while shell.poll() is None:
                if time.monotonic() > deadline:
                    os.killpg(shell.pid, signal.SIGKILL)
                    shell.wait()
                    return ""
                if os.path.exists(ask := f"{rig.dir}/ask"):
                    with open(ask) as file:
                        verb, id = file.read().split()
                    if verb in ("stop", "restart"):
                        rig[int(id)].kill(signal.SIGTERM)
                    if verb in ("start", "restart"):
                        start(rig, rig[int(id)])
                    os.remove(ask)
                time.sleep(0.01)
            said.seek(0)
            output = said.read()
    return output
