/* A library for LD_PRELOAD that counts a process's direct reads, and can make them slow.
 *
 * The file $SLOW_DISK/reads gets one byte for each read. While the file $SLOW_DISK/slow exists, each
 * read takes 10 ms. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>

/* These are not taken from unistd.h, which declares `syscall` in another way. */
int access(const char *path, int mode);
int close(int file);
long write(int file, const void *bytes, unsigned long count);
int usleep(unsigned microseconds);

long syscall(long number, long a, long count, long c, long d, long e, long f) {
    static long (*real)(long, ...);
    if (!real) real = dlsym(RTLD_NEXT, "syscall");
    if (number == SYS_io_submit) {
        static const char marks[4096];
        char path[PATH_MAX];
        snprintf(path, sizeof path, "%s/reads", getenv("SLOW_DISK"));
        int file = open(path, O_WRONLY | O_APPEND | O_CREAT, 0600);
        if (write(file, marks, count) != count) abort();
        close(file);
        snprintf(path, sizeof path, "%s/slow", getenv("SLOW_DISK"));
        if (access(path, F_OK) == 0) usleep(10000 * count);
    }
    return real(number, a, count, c, d, e, f);
}
