/* A library for LD_PRELOAD that counts the calls on files under $FAULT_FOLDER. Call number $FAULT_AT fails
 * with ENOSPC, or ends the process if $FAULT is "crash". Either way it creates the file $FAULT_FOLDER.hit.
 * If $FAULT is "power", only syncs count and end the process, since only they change what a loss of power leaves. */
#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

#define REAL(function) ((__typeof__(&function))dlsym(RTLD_NEXT, #function))

static int is_power(void) { return strcmp(getenv("FAULT"), "power") == 0; }

/* Whether a call must fail. Its file is `path` if that is absolute, or else the one that is open as `fd`. */
static int is_hit(const char *path, int fd) {
    static _Atomic long calls;
    char buffer[PATH_MAX] = "", link[32], *folder = getenv("FAULT_FOLDER");
    if (!path || *path != '/') {
        snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
        path = readlink(link, buffer, sizeof buffer - 1) > 0 ? buffer : "";
    }
    if (strncmp(path, folder, strlen(folder)) != 0 || calls++ != atol(getenv("FAULT_AT"))) return 0;
    snprintf(buffer, sizeof buffer, "%s.hit", folder);
    close(creat(buffer, 0600));
    if (strcmp(getenv("FAULT"), "crash") == 0 || is_power()) _exit(0);
    errno = ENOSPC;
    return 1;
}

static int fails(const char *path, int fd) { return !is_power() && is_hit(path, fd); }

int open64(const char *path, int flags, ...) {
    va_list rest;
    va_start(rest, flags);
    int mode = va_arg(rest, int);
    va_end(rest);
    return fails(path, -1) ? -1 : REAL(open64)(path, flags, mode);
}

int statx(int dir, const char *path, int flags, unsigned mask, struct statx *out) {
    return fails(path, dir) ? -1 : REAL(statx)(dir, path, flags, mask, out);
}

int linkat(int from_dir, const char *from, int to_dir, const char *to, int flags) {
    return fails(to, -1) ? -1 : REAL(linkat)(from_dir, from, to_dir, to, flags);
}

ssize_t pread64(int fd, void *to, size_t size, off64_t at) {
    return fails(NULL, fd) ? -1 : REAL(pread64)(fd, to, size, at);
}

ssize_t pwrite64(int fd, const void *from, size_t size, off64_t at) {
    return fails(NULL, fd) ? -1 : REAL(pwrite64)(fd, from, size, at);
}

DIR *opendir(const char *path) { return fails(path, -1) ? NULL : REAL(opendir)(path); }
ssize_t read(int fd, void *to, size_t size) { return fails(NULL, fd) ? -1 : REAL(read)(fd, to, size); }
ssize_t write(int fd, const void *from, size_t size) { return fails(NULL, fd) ? -1 : REAL(write)(fd, from, size); }
int mkdir(const char *path, mode_t mode) { return fails(path, -1) ? -1 : REAL(mkdir)(path, mode); }
int rename(const char *from, const char *to) { return fails(to, -1) ? -1 : REAL(rename)(from, to); }
int unlink(const char *path) { return fails(path, -1) ? -1 : REAL(unlink)(path); }
int unlinkat(int dir, const char *path, int flags) { return fails(path, dir) ? -1 : REAL(unlinkat)(dir, path, flags); }

/* Unless power is lost, a sync need only be able to fail. */
int fsync(int fd) { return is_hit(NULL, fd) ? -1 : is_power() ? REAL(fsync)(fd) : 0; }
int fdatasync(int fd) { return is_hit(NULL, fd) ? -1 : is_power() ? REAL(fdatasync)(fd) : 0; }
