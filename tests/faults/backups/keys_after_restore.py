"""Soon after a restore, a key is written and then overwritten by mistake. One more backup is taken, to go back.

The retention is an hour, so that backup must have the key as of half a minute ago.
--control does the same in the cluster that was never restored.
"""

import time

from lab import Lab, broken, holds, undecided
from steps import CONTROL, grpc, must, small_lab
from wire import field, unvar


def put(lab: Lab, value: bytes) -> int:
    """Returns the commit's timestamp."""
    answer = grpc(lab, "Keys/Commit", field(1, value) + field(5, field(1, b"order/17") + field(2, value)))
    status = field(1, b"committed")
    return int(unvar(answer, len(status) + 1)[0]) if answer.startswith(status) else undecided("no commit")


with small_lab() as second, small_lab() as third:
    began = time.monotonic()
    with small_lab() as first:
        put(first, b"open")
        must(first, "backup", "--to", f"{first.dir}/old-place")
        if not CONTROL:
            must(first, "lab down")
            must(second, "restore", "--from", f"{first.dir}/old-place")
        live = first if CONTROL else second
        put(live, b"paid")
        mistake = put(live, b"mistake")
        # Both writes are to lie in the first half of the books' life.
        time.sleep(time.monotonic() - began + 5)
        must(live, "backup", "--to", f"{first.dir}/new-place")
        age = time.time() - mistake / 1e9
        done = third.cli("restore", "--from", f"{first.dir}/new-place", "--at", mistake - 1)
        if "--allow-no-keys" in done.stderr:
            print(done.stderr.splitlines()[-1])
            broken(f"with a retention of an hour, the backup lacks users' keys as of {age:.0f} s before it")
        if done.returncode:
            undecided(f"restore: {done.stderr[-300:]}")
        if field(2, b"paid") not in grpc(third, "Keys/Get", field(1, b"order/17")):
            broken("the key has another value")
        holds("the key is as it was before the mistake")
