// Lets a paused process lose the time of its pause, as a paused virtual machine does.
// Preload it, and name in LOST_TIME a file that holds a `struct shared`.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <link.h>
#include <linux/futex.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>

#define SECOND 1000000000L

static volatile struct shared {
    long lost_ns;
    // What `lost_ns` was when the process last read its uptime, which shows that this works.
    long seen_ns;
} *shared;
static int (*real_clock)(clockid_t, struct timespec *);
static long (*real_syscall)(long, ...);

__attribute__((constructor)) static void start(void) {
    real_clock = dlsym(RTLD_NEXT, "clock_gettime");
    real_syscall = dlsym(RTLD_NEXT, "syscall");
    int file = open(getenv("LOST_TIME"), O_RDWR);
    shared = mmap(0, sizeof *shared, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    // A node reads its uptime past libc, through a pointer that the crate rustix keeps.
    long offset = strtol(getenv("CLOCK_POINTER"), 0, 16);
    *(void **)(_r_debug.r_map->l_addr + offset) = clock_gettime;
}

static struct timespec moved(struct timespec time, long by_ns) {
    long ns = time.tv_sec * SECOND + time.tv_nsec + by_ns;
    return (struct timespec){ns / SECOND, ns % SECOND};
}

int clock_gettime(clockid_t id, struct timespec *time) {
    if (!shared) start();
    long lost_ns;
    int status;
    // The pause may come between the two readings.
    do {
        lost_ns = shared->lost_ns;
        status = real_clock(id, time);
    } while (lost_ns != shared->lost_ns);
    if (id == CLOCK_BOOTTIME) shared->seen_ns = lost_ns;
    if (id == CLOCK_BOOTTIME || id == CLOCK_MONOTONIC || id == CLOCK_MONOTONIC_COARSE ||
        id == CLOCK_MONOTONIC_RAW)
        *time = moved(*time, -lost_ns);
    return status;
}

// A thread that waits until some time gives the kernel that time, by the kernel's clock.
long syscall(long number, long a, long b, long c, long d, long e, long f) {
    if (!shared) start();
    struct timespec until, *given = (struct timespec *)d;
    int waits = number == SYS_futex && (b & ~FUTEX_PRIVATE_FLAG) == FUTEX_WAIT_BITSET;
    if (waits && given && given->tv_sec < 1L << 32) {
        until = moved(*given, shared->lost_ns);
        d = (long)&until;
    }
    return real_syscall(number, a, b, c, d, e, f);
}
