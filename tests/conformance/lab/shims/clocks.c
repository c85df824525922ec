// Preloaded into a node, to take a pause out of its clocks, as suspending its machine would. It is for x86-64.
// SHARED names a file with two numbers: the nanoseconds that the monotonic clocks have lost, and those that the others have.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <linux/futex.h>
#include <stdarg.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>

long pwrite(int, const void *, size_t, long);  // unistd.h would declare syscall() too

static volatile long none[2], *lost = none;
static long (*real_syscall)(long, ...);

static void shift(struct timespec *time, long by) {
    long nanos = time->tv_sec * 1000000000L + time->tv_nsec + by;
    *time = (struct timespec){nanos / 1000000000L, nanos % 1000000000L};
}

static int read_clock(clockid_t id, struct timespec *time) {
    int result = real_syscall(SYS_clock_gettime, id, time);
    if (id == CLOCK_MONOTONIC || id == CLOCK_MONOTONIC_RAW) shift(time, -lost[0]);
    if (id == CLOCK_REALTIME || id == CLOCK_BOOTTIME) shift(time, -lost[1]);
    return result;
}

// Not every caller goes through libc, so the vDSO's own entry is made to jump to read_clock.
__attribute__((constructor)) static void attach(void) {
    lost = mmap(0, 16, PROT_READ, MAP_SHARED, open(getenv("SHARED"), O_RDONLY | O_CLOEXEC), 0);
    real_syscall = dlsym(RTLD_NEXT, "syscall");
    void *entry = dlsym(dlopen("linux-vdso.so.1", RTLD_LAZY | RTLD_NOLOAD), "__vdso_clock_gettime"), *target = read_clock;
    char jump[12] = {0x48, 0xb8, [10] = 0xff, 0xe0};  // mov rax, target; jmp rax
    memcpy(jump + 2, &target, 8);
    if (pwrite(open("/proc/self/mem", O_RDWR | O_CLOEXEC), jump, 12, (long)entry) != 12) abort();
}

// Rust waits on a futex until a moment of the monotonic clock, which the kernel has to be told in its own time.
long syscall(long number, ...) {
    long args[6];
    struct timespec until;
    va_list list;
    va_start(list, number);
    for (int i = 0; i < 6; i++) args[i] = va_arg(list, long);
    va_end(list);
    if (!real_syscall) real_syscall = dlsym(RTLD_NEXT, "syscall");
    if (number == SYS_futex && (args[1] & 127) == FUTEX_WAIT_BITSET && args[3]) {
        until = *(struct timespec *)args[3];
        shift(&until, lost[0]);
        args[3] = (long)&until;
    }
    return real_syscall(number, args[0], args[1], args[2], args[3], args[4], args[5]);
}
