"""One flipped bit in the inode of the newest backup's folder. `restore` must refuse, or restore that backup.

    restore_skips_bad_folder.py [link] [--control]

With `link`, which needs no root, the folder is instead a symbolic link to a volume that is not mounted. --control
leaves the fault out.
"""

import json
import os
import re
import sys

from lab import broken, holds, transfer, undecided
from rig import Rig, Volume, sh
from steps import CONTROL

is_link = "link" in sys.argv


def backup(rig: Rig, place: str, *flags: str) -> str:
    status, said = rig.cli("backup", "--json", "--to", place, *flags)
    return str(json.loads(said.splitlines()[0])["backup"]) if status == 0 else undecided(said)


def flip_a_bit_of_inode(volume: Volume, name: str) -> None:
    sh("umount", volume.path)
    block, offset = re.findall(r"block (\d+), offset (\w+)", sh("debugfs", "-R", f"imap {name}", volume.image))[0]
    with open(volume.image, "r+b") as image:
        at = int(block) * 4096 + int(offset, 16) + 8  # Its time of last access.
        os.pwrite(image.fileno(), bytes([os.pread(image.fileno(), 1, at)[0] ^ (not CONTROL)]), at)
    volume.mount()


with Rig(count=1, fs=None if is_link else "ext4", mib=512, memory_mib=256) as rig:
    volume = Volume(rig, "backups")
    place = f"{volume.path}/books"
    rig.found()
    rig.ok("/v1/accounts/batch", {"accounts": [{"id": 1, "allow_negative": True}, {"id": 2}]})
    rig.ok("/v1/transfers", transfer("monday", 1, 2, 1))
    backup(rig, place)
    for number in range(99):
        rig.ok("/v1/transfers", transfer(f"tuesday-{number}", 1, 2, 1))
    newest = backup(rig, place)

    if is_link:
        os.mkdir(f"{rig.dir}/larger")
        os.rename(f"{place}/{newest}", f"{rig.dir}/larger/{newest}")
        os.symlink(f"{rig.dir}/larger/{newest}", f"{place}/{newest}")
        if not CONTROL:
            os.rename(f"{rig.dir}/larger", f"{rig.dir}/unmounted")
    else:
        flip_a_bit_of_inode(volume, f"/books/{newest}")
    print("the place lists the newest backup:", newest in os.listdir(place))
    try:
        os.stat(f"{place}/{newest}")
    except OSError as error:
        print("but stat says:", error.strerror)

    rig[1].power_off()
    rig[1].empty()
    del rig.settings["cluster"]
    rig.found()
    status, said = rig.cli("restore", "--from", place)
    print(f"restore exits with {status}: {said[-400:]}")
    if status:
        if CONTROL:
            undecided("a sound backup was refused")
        else:
            holds("the restore was refused")
    if (balance := rig.ok("/v1/accounts/2")["balance"]) != "100":
        broken(f"the restore fell back to an older backup by itself, and has {balance} of 100 saved transfers")
    holds("all 100 saved transfers are back")
