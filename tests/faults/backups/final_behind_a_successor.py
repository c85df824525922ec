"""After a planned switch the successor has saved a backup in the place. Books are then opened at the fenced source's
final moment, as a refusal advises. They must not be called final, since the place shows that the books went on.

    passed    Bug 703: the standby loaded the source's backup while the successor's was unfinished. The successor
              then takes one more layer. No file is harmed.
    damaged   A second standby has the final backup. One file of the successor's layer is damaged.
    restore   The successor's layer has lost its manifest, and a plain restore follows.

The application sends again what the command tells it to. --control leaves the trigger out.
"""

import glob
import os

from lab import Lab, broken, holds, transfer, until
from standbys import ONE, balance, load_once, printed
from steps import CONTROL, PART, must, offered

with Lab(*ONE, "--secure") as source, Lab(*ONE, "--secure") as successor, Lab(*ONE, "--secure") as target:
    place = f"{source.dir}/backups"
    leaked = printed(source, "token create", "leaked", "--role", "app")["token"]
    source.open([1, 2], allow_negative=True)
    source.ok("/v1/transfers", transfer("first", 1, 2, 1))
    must(source, "backup", "--final", "--to", place)
    load_once(successor, place)
    if PART == "damaged":
        load_once(target, place)
    must(successor, "restore", "--promote")
    must(successor, "token revoke", "leaked")
    paid = successor.ok("/v1/transfers", second := transfer("second", 1, 2, 10))

    place += "-2" if PART == "passed" else ""
    kind = [] if PART == "passed" else ["--incremental"]
    folder = f"{place}/{printed(successor, 'backup', *kind, '--to', place)['backup']}"
    if PART == "passed":
        if not CONTROL:
            # The source can no more tell whose an unfinished backup is than see one that is set aside.
            os.rename(folder, aside := f"{source.dir}/aside")
            must(source, "backup", "--to", place)
        load_once(target, place)
        if not CONTROL:
            os.rename(aside, folder)
        must(successor, "backup", "--incremental", "--to", place)
    elif not CONTROL:
        os.remove(glob.glob(f"{folder}/*.part")[0] if PART == "damaged" else f"{folder}/manifest.json")
    must(successor, "lab kill", 1)

    words = ["--from", place] if PART == "restore" else ["--promote"]
    if not (CONTROL and PART == "restore"):
        refusal = target.cli("restore", *words)
        print(refusal.stderr)
        words += ["--at", offered(refusal)] + ["--take-tokens"] * ("--take-tokens" in refusal.stderr)
    opened = printed(target, "restore", *words)
    print(opened)
    if opened["send_again_after"] and int(paid["timestamp"]) > int(opened["send_again_after"]):
        target.ok("/v1/transfers", second)

    faults = []
    if (found := balance(target)) != 11:
        faults.append(f"it says final={opened['final']} and nothing to send again, and the saved 11 is {found}")
    if until(lambda: target.call("/v1/transfers", transfer("theft", 1, 2, 5), role=leaked)[0] == 200, 3):
        faults.append("a token pays that was revoked before the successor's backup")
    if printed(target, "status").get("sending_again") is False:
        faults.append("tenants' ids are not guarded")
    if faults:
        broken("; ".join(faults))
    holds("nothing is missing")
