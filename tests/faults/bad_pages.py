"""Each of five nodes has one bad page, each in another range, and something then reads all history.

The page has a flipped bit. With `sector`, its reads fail with EIO instead, which needs `cc`.
"""
import contextlib, glob, os, shutil, subprocess, sys

from lab import *

BAD_SECTOR = r"""
#include <errno.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
#include <stdio.h>
ssize_t pread64(int fd, void *bytes, size_t count, off_t from) {
    char link[32], path[4096] = "";
    off_t bad = atol(getenv("BAD_PLACE"));
    sprintf(link, "/proc/self/fd/%d", fd);
    if (from <= bad && bad < from + count && readlink(link, path, sizeof path - 1) > 0 && !strcmp(path, getenv("BAD_FILE")))
        return errno = EIO, -1;
    return syscall(SYS_pread64, fd, bytes, count, from);
}
ssize_t pread(int fd, void *bytes, size_t count, off_t from) { return pread64(fd, bytes, count, from); }
"""
# The end of the property that names a file's column family. The engine's manifest is in another, and it has a record's
# text too, if it was saved in the middle of that commit.
HAS_PAGES, HAS_MANIFEST = b"nameblocks", b"namedefault"
NODES = range(1, 6)
mark = lambda node: f"history of account {node}00"

with Lab("--memory-mib", "512") as lab:
    lab.open([1] + [node * 100 for node in NODES], allow_negative=True)
    for node in NODES:
        lab.ok("/v1/admin/split", {"account": node * 100})
        for n in range(20):  # The marked record lies amid its own range's pages.
            lab.ok("/v1/transfers", transfer(f"t{n:02}", node * 100, 1, 1, metadata=(mark(node) if n == 10 else "") + "." * 3000))
    lab.ok("/v1/admin/split", {"account": 900})  # A split has the engines flush soon.

    def places(node):
        for path in glob.glob(f"{lab.dir}/data/node{node}/store/engine/*.sst"):
            try:
                with open(path, "rb") as file:
                    contents = file.read()
                    if HAS_PAGES in contents and (place := contents.find(mark(node).encode())) >= 0:
                        yield os.path.realpath(path), place
            except FileNotFoundError:
                pass

    def is_flushed(node):
        """A start deletes pages that no manifest names yet, unread. A file gets its spare once it is durable."""
        pages = [os.path.basename(path) for path, _ in places(node)]
        for path in glob.glob(f"{lab.dir}/data/node{node}/store/engine/spare/*.sst.copy"):
            with contextlib.suppress(FileNotFoundError), open(path, "rb") as file:
                if pages and os.path.basename(path) > min(pages) and HAS_MANIFEST in file.read():
                    return True

    if not until(lambda: all(map(is_flushed, NODES)), 120):
        undecided("the history was not flushed")
    if "sector" in sys.argv:
        subprocess.run(["cc", "-shared", "-fPIC", "-O", "-xc", "-", "-o", f"{lab.dir}/bad.so"], input=BAD_SECTOR, text=True, check=True)
    for node in NODES:
        lab.cli("lab kill", node)
    for node in NODES:
        shutil.rmtree(f"{lab.dir}/data/node{node}/store/engine/spare")  # Only a peer has another copy.
        environment = dict(os.environ)
        for path, place in sorted(places(node), reverse=True):
            if "sector" in sys.argv:
                environment.update(LD_PRELOAD=f"{lab.dir}/bad.so", BAD_FILE=path, BAD_PLACE=str(place))
            else:
                with open(path, "r+b") as file:
                    file.seek(place)
                    file.write(b"i")  # It was "h".
        subprocess.run([BINARY, "lab", "start", "--dir", lab.dir, str(node)], env=environment, capture_output=True)

    is_sound = lambda: lab.cli("range verify").returncode == 0 and lab.cli("status").returncode == 0
    stopped = lambda: [node for node in NODES if not lab.alive(node)]
    until(lambda: stopped() or is_sound(), 90)
    if stopped() or glob.glob(f"{lab.dir}/data/*/damaged-*"):
        broken(f"a store was given up, or these nodes stopped: {stopped()}")
    if not until(is_sound, 10):
        broken("the replicas were not repaired")
    if not (repaired := list(lab.log_lines("a replica is damaged"))):
        undecided("no bad page was read")
    if any(lab.ok(f"/v1/accounts/{node}00")["balance"] not in (-20, "-20") for node in NODES):
        broken("a balance is wrong")
    holds(f"{len(repaired)} replicas were repaired, and no node stopped")
