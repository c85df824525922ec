// Preloaded into a node, to fail one read or one sync of its log. SHARED names a file that outlives the process.
//
// When a sync fails, Linux keeps the bytes in its cache and marks them clean. So this notes which bytes those are,
// and strikes off any that are written again. The scenario zeroes the rest when it reboots the machine.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <fnmatch.h>
#include <linux/aio_abi.h>
#include <stdarg.h>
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

__attribute__((constructor)) static void attach(void) {
    shared = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, open(getenv("SHARED"), O_RDWR | O_CLOEXEC), 0);
    if (shared == MAP_FAILED) abort();
}

static int is_log(int fd, char path[512]) {
    char link[64];
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    ssize_t length = readlink(link, path, 511);
    path[length < 0 ? 0 : length] = 0;
    return !fnmatch("*/store/log/[0-9]*.segment", path, 0);
}

static int is_unlucky(int64_t *count, int fd, char path[512]) {
    return *count > 0 && is_log(fd, path) && !__atomic_sub_fetch(count, 1, __ATOMIC_SEQ_CST);
}

ssize_t pread64(int fd, void *to, size_t size, off64_t at) {
    char path[512];
    if (is_unlucky(&shared->reads, fd, path)) return errno = EIO, -1;
    return syscall(SYS_pread64, fd, to, size, at);
}

ssize_t pread(int fd, void *to, size_t size, off_t at) { return pread64(fd, to, size, at); }

// A write to the log is its own sync. The unlucky one reaches only the cache, in both copies.
static int fails(long count, struct iocb **writes) {
    char path[512];
    int fd = writes[0]->aio_fildes;
    int64_t at = writes[0]->aio_offset, end = at + writes[0]->aio_nbytes;
    if (is_unlucky(&shared->writes, fd, path)) {
        for (long i = 0; i < count; i++) (void)!pwrite(writes[i]->aio_fildes, (void *)writes[i]->aio_buf, end - at, at);
        strcpy(shared->lost_path, path);
        shared->lost_from = at, shared->lost_to = end;
        return 1;
    }
    if (at <= shared->lost_from && shared->lost_from < end && is_log(fd, path) && !strcmp(path, shared->lost_path)) {
        shared->lost_from = end;
    }
    return 0;
}

long syscall(long number, ...) {
    static long (*real)(long, ...);
    if (!real) real = dlsym(RTLD_NEXT, "syscall");
    long it[6];
    va_list arguments;
    va_start(arguments, number);
    for (int i = 0; i < 6; i++) it[i] = va_arg(arguments, long);
    va_end(arguments);
    if (number == SYS_io_submit && it[1] && fails(it[1], (struct iocb **)it[2])) return errno = EIO, -1;
    return real(number, it[0], it[1], it[2], it[3], it[4], it[5]);
}
