/* A library for LD_PRELOAD that counts a process's direct reads, and can make them slow.
 *
 * The file $SLOW_DISK/reads gets one byte for each read. While the file $SLOW_DISK/slow exists, each
 * read takes 10 ms.
 *
 * While the file $SLOW_DISK/queued exists, the process's reads are served in order, 2,000 a second. Each
 * submission then adds a byte to that file: how many reads were ahead of it, or 255 if more were. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <limits.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>

/* These are not taken from unistd.h, which declares `syscall` in another way. */
int access(const char *path, int mode);
int close(int file);
long write(int file, const void *bytes, unsigned long count);
int usleep(unsigned microseconds);

enum { READ_US = 500 };
/* When the disk will have served all reads, and those of this thread. */
static long idle_us;
static __thread long served_us;

static long now_us(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1000000 + now.tv_nsec / 1000;
}

static void join_queue(long count) {
    static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
    char path[PATH_MAX];
    snprintf(path, sizeof path, "%s/queued", getenv("SLOW_DISK"));
    int file = open(path, O_WRONLY | O_APPEND);
    if (file < 0) return;
    pthread_mutex_lock(&lock);
    long now = now_us(), begins = idle_us > now ? idle_us : now;
    served_us = idle_us = begins + count * READ_US;
    pthread_mutex_unlock(&lock);
    long ahead = (begins - now) / READ_US;
    unsigned char mark = ahead < 255 ? ahead : 255;
    if (write(file, &mark, 1) != 1) abort();
    close(file);
}

/* Waits for this thread's reads, and returns whether they were served within the timeout. */
static int are_served(const struct timespec *timeout) {
    long left = served_us - now_us();
    long limit = timeout ? timeout->tv_sec * 1000000 + timeout->tv_nsec / 1000 : left;
    if (left > 0) usleep(left < limit ? left : limit);
    return left <= limit;
}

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
        join_queue(count);
    }
    if (number == SYS_io_getevents && !are_served((const struct timespec *)e)) return 0;
    return real(number, a, count, c, d, e, f);
}
