"""A token is revoked while a node's machine is suspended, for longer than `token_grace`. On waking, the node must not let it pay.

SIGSTOP leaves a process's clocks running. So a preloaded library takes the pause out of CLOCK_MONOTONIC, as Linux does
when it suspends. Needs a C compiler, and x86-64.
"""
import struct

from lab import *

GRACE_S, SLEEPER = 5, 3
LIBRARY = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdarg.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
long pwrite(int, const void *, size_t, long);
static volatile long none, *lost = &none;  /* in nanoseconds */
static long (*real_syscall)(long, ...);
static void shift(struct timespec *t, long by) {
    long n = t->tv_sec * 1000000000L + t->tv_nsec + by;
    t->tv_sec = n / 1000000000L, t->tv_nsec = n % 1000000000L;
}
static int read_clock(clockid_t id, struct timespec *t) {
    int result = real_syscall(SYS_clock_gettime, id, t);
    if (id == CLOCK_MONOTONIC) shift(t, -*lost);
    return result;
}
/* Patches the vDSO, since not every caller goes through libc. */
__attribute__((constructor)) static void begin(void) {
    lost = mmap(0, 8, PROT_READ, MAP_SHARED, open(getenv("LOST"), O_RDONLY), 0);
    real_syscall = dlsym(RTLD_NEXT, "syscall");
    char jump[12] = {0x48, 0xb8, [10] = 0xff, 0xe0};
    char *entry = dlsym(dlopen("linux-vdso.so.1", RTLD_LAZY | RTLD_NOLOAD), "__vdso_clock_gettime");
    void *to = read_clock;
    memcpy(jump + 2, &to, 8);
    if (pwrite(open("/proc/self/mem", O_RDWR), jump, 12, (long)entry) != 12) abort();
}
/* Rust waits on a futex until a moment of the monotonic clock. */
long syscall(long number, ...) {
    long a[6];
    struct timespec t;
    va_list list;
    va_start(list, number);
    for (int i = 0; i < 6; i++) a[i] = va_arg(list, long);
    if (!real_syscall) real_syscall = dlsym(RTLD_NEXT, "syscall");
    if (number == SYS_futex && (a[1] & 127) == 9 && a[3]) t = *(struct timespec *)a[3], shift(&t, *lost), a[3] = (long)&t;
    return real_syscall(number, a[0], a[1], a[2], a[3], a[4], a[5]);
}
"""

FLAGS = "--secure", "--nodes", "3", "--memory-mib", "256", "--", "--token-grace", f"{GRACE_S}s"

with tempfile.TemporaryDirectory() as work, Lab(*FLAGS) as lab:
    subprocess.run(["cc", "-shared", "-fPIC", "-O2", "-xc", "-", "-o", f"{work}/suspend.so", "-ldl"], input=LIBRARY, text=True, check=True)
    lost = os.open(f"{work}/lost", os.O_RDWR | os.O_CREAT)
    os.write(lost, bytes(8))
    lab.open([1, 2], allow_negative=True)
    token = lab.ok("/v1/admin/tokens", {"name": "stolen", "role": "app"})["token"]
    lab.cli("lab stop", SLEEPER)
    os.environ.update(LD_PRELOAD=f"{work}/suspend.so", LOST=f"{work}/lost")
    lab.cli("lab start", SLEEPER)
    del os.environ["LD_PRELOAD"]
    if not until(lambda: lab.call("/readyz", node=SLEEPER)[0] == lab.call("/v1/accounts/1", node=SLEEPER, role=token)[0] == 200, 60):
        undecided("the node did not come back")

    lab.signal(signal.SIGSTOP, SLEEPER)
    asleep = time.monotonic_ns()
    if not until(lambda: lab.call("/v1/admin/tokens/revoke", {"name": "stolen"})[0] // 100 == 2, 60):
        undecided("the token could not be revoked")
    time.sleep(GRACE_S + 1)
    os.pwrite(lost, struct.pack("q", time.monotonic_ns() - asleep), 0)
    lab.signal(signal.SIGCONT, SLEEPER)
    status, _ = lab.call("/v1/transfers", transfer("theft", 1, 2, 1), node=SLEEPER, role=token)
    (broken if status == 200 else holds)(f"the revoked token was answered with {status}")
