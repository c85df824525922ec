"""Every read of the last byte that is in use in one file fails, on nodes that are restarted. It needs `cc`.

The argument is a pattern for the file. One such node must come back by itself. Three must keep
their stores, which the ranges cannot spare.
"""
import glob, os, subprocess, sys

import log_files
from lab import *

BAD_SECTOR = r"""
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
static int is_bad(int fd, size_t count, off_t from) {
    struct stat file;
    off_t bad = atol(getenv("BAD_PLACE"));
    return from <= bad && bad < from + count && !fstat(fd, &file) && file.st_ino == atol(getenv("BAD_INODE")) && file.st_nlink > 1;
}
ssize_t pread64(int fd, void *bytes, size_t count, off_t from) {
    return is_bad(fd, count, from) ? errno = EIO, -1 : syscall(SYS_pread64, fd, bytes, count, from);
}
ssize_t pread(int fd, void *bytes, size_t count, off_t from) { return pread64(fd, bytes, count, from); }
ssize_t read(int fd, void *bytes, size_t count) {
    off_t from = lseek(fd, 0, SEEK_CUR);
    return from >= 0 && is_bad(fd, count, from) ? errno = EIO, -1 : syscall(SYS_read, fd, bytes, count);
}
"""


def spoil(node):
    """Stops the node, and returns the environment in which its sector is bad."""
    lab.cli("lab kill", node)
    is_log = sys.argv[1].endswith(".segment")
    path = max(glob.glob(f"{lab.dir}/data/node{node}/{sys.argv[1]}"), key=log_files.sequence if is_log else None)
    os.link(path, f"{lab.dir}/inode-{node}")  # So that no other file gets the inode.
    with open(path, "rb") as file:
        contents = file.read()
    place = (log_files.end(path) if is_log else len(contents.rstrip(b"\0"))) - 1
    return {**os.environ, "LD_PRELOAD": f"{lab.dir}/bad.so", "BAD_INODE": str(os.stat(path).st_ino), "BAD_PLACE": str(place)}


def are_ready(environments):
    for node, environment in environments.items():  # As the systemd unit does.
        if not lab.alive(node):
            subprocess.run([BINARY, "lab", "start", "--dir", lab.dir, str(node)], env=environment, capture_output=True)
    return all(lab.call("/readyz", node=node)[0] == 200 for node in environments)


with Lab("--memory-mib", "512") as lab:
    subprocess.run(["cc", "-shared", "-fPIC", "-O", "-xc", "-", "-o", f"{lab.dir}/bad.so"], input=BAD_SECTOR, text=True, check=True)
    lab.open([1, 2], allow_negative=True)
    lab.ok("/v1/transfers", transfer("one", 1, 2, 1))
    one = {5: spoil(5)}
    if not until(lambda: are_ready(one), 90):
        broken("the node stays down")
    three = {node: spoil(node) for node in [1, 2, 3]}
    until(lambda: are_ready(three), 25)
    if glob.glob(f"{lab.dir}/data/node[123]/damaged-*"):
        broken("a store that the ranges cannot spare was set aside")
    if not until(lambda: are_ready({node: os.environ for node in three}), 90) or int(lab.ok("/v1/accounts/2")["balance"]) != 1:
        broken("the cluster did not come back whole")
    holds(f"stores set aside: {[path.split('/')[-2] for path in glob.glob(f'{lab.dir}/data/*/damaged-*')]}")
