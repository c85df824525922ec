// Preloaded into a node, to fail one read or one sync of its log. SHARED names a file that outlives the process.
//
// When a sync fails, Linux keeps the bytes in its cache and marks them clean. So this notes which bytes those are,
// and strikes off any that are written again. The scenario zeroes the rest when it reboots the machine.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <fnmatch.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

static struct {
    int64_t reads, writes;  // The call that brings its count down to zero is the unlucky one.
    int64_t lost_from, lost_to;
    char lost_path[512];
} *shared;
static int doomed = -1;  // the descriptor whose next sync fails

__attribute__((constructor)) static void attach(void) {
    shared = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, open(getenv("SHARED"), O_RDWR | O_CLOEXEC), 0);
    if (shared == MAP_FAILED) abort();
}

static int is_log(int fd, char path[512]) {
    char link[64];
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    ssize_t length = readlink(link, path, 511);
    path[length < 0 ? 0 : length] = 0;
    return !fnmatch("*/store/log/[0-9]*.raftlog", path, 0);
}

static int is_unlucky(int64_t *count, int fd, char path[512]) {
    return *count > 0 && is_log(fd, path) && !__atomic_sub_fetch(count, 1, __ATOMIC_SEQ_CST);
}

ssize_t pread64(int fd, void *to, size_t size, off64_t at) {
    char path[512];
    if (is_unlucky(&shared->reads, fd, path)) return errno = EIO, -1;
    return syscall(SYS_pread64, fd, to, size, at);
}

ssize_t pwrite64(int fd, const void *from, size_t size, off64_t at) {
    char path[512];
    ssize_t written = syscall(SYS_pwrite64, fd, from, size, at);
    if (is_unlucky(&shared->writes, fd, path)) {
        strcpy(shared->lost_path, path);
        shared->lost_from = at, shared->lost_to = at + written, doomed = fd;
    } else if (at <= shared->lost_from && shared->lost_from < at + written && is_log(fd, path) && !strcmp(path, shared->lost_path)) {
        shared->lost_from = at + written;
    }
    return written;
}

static int sync_by(long call, int fd) {
    if (fd == doomed) return doomed = -1, errno = EIO, -1;
    return syscall(call, fd);
}

ssize_t pread(int fd, void *to, size_t size, off_t at) { return pread64(fd, to, size, at); }
ssize_t pwrite(int fd, const void *from, size_t size, off_t at) { return pwrite64(fd, from, size, at); }
int fdatasync(int fd) { return sync_by(SYS_fdatasync, fd); }
int fsync(int fd) { return sync_by(SYS_fsync, fd); }
