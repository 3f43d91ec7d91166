/* A library for LD_PRELOAD that sets the monotonic clock back by the nanoseconds in the file $SUSPENDED.
 *
 * That is what a process sees after its machine was suspended for so long. CLOCK_BOOTTIME goes on. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <linux/futex.h>
#include <stdarg.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

#define REAL(function) ((__typeof__(&function))dlsym(RTLD_NEXT, #function))

static const long NEVER = 0;
static const volatile long *suspended = &NEVER;

__attribute__((constructor)) static void start(void) {
    suspended = mmap(NULL, sizeof(long), PROT_READ, MAP_SHARED, open(getenv("SUSPENDED"), O_RDONLY), 0);
}

static struct timespec shifted(struct timespec time, long nanos) {
    nanos += time.tv_sec * 1000000000 + time.tv_nsec;
    return (struct timespec){nanos / 1000000000, nanos % 1000000000};
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    static __typeof__(&clock_gettime) real;
    real = real ? real : REAL(clock_gettime);
    int result = real(clock, time);
    if (clock == CLOCK_MONOTONIC) *time = shifted(*time, -*suspended);
    return result;
}

/* A futex may wait until a moment on the monotonic clock, which the kernel has not set back. */
long syscall(long number, ...) {
    static __typeof__(&syscall) real;
    real = real ? real : REAL(syscall);
    long arguments[6];
    va_list rest;
    va_start(rest, number);
    for (int at = 0; at < 6; at++) arguments[at] = va_arg(rest, long);
    va_end(rest);
    struct timespec until;
    if (number == SYS_futex && arguments[3] && (arguments[1] & ~FUTEX_PRIVATE_FLAG) == FUTEX_WAIT_BITSET) {
        until = shifted(*(struct timespec *)arguments[3], *suspended);
        arguments[3] = (long)&until;
    }
    return real(number, arguments[0], arguments[1], arguments[2], arguments[3], arguments[4], arguments[5]);
}
