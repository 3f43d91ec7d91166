/* A library for LD_PRELOAD that makes chosen calls on files fail with EIO.
 *
 * The file $IO_ERRORS/CALL holds "always PATTERN" or "once PATTERN". A rule that holds once deletes its
 * file when it is used. Each call that fails is added to the file $IO_ERRORS/failed. "pause PATTERN" holds
 * once too, but stops the process, and lets the call succeed when the process is continued. "slow:MILLISECONDS PATTERN"
 * always holds, and lets the call succeed after that time. */
#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <fnmatch.h>
#include <limits.h>
#include <signal.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

#define REAL(function) ((__typeof__(&function))dlsym(RTLD_NEXT, #function))

static FILE *open_in_rules(const char *name, const char *mode, char *path) {
    snprintf(path, PATH_MAX, "%s/%s", getenv("IO_ERRORS"), name);
    return fopen(path, mode);
}

/* Whether a call must fail. Its file is `path`, or the one that is open as `fd` if there is no path. */
static int fails(const char *call, const char *path, int fd) {
    char rule_path[PATH_MAX], opened[PATH_MAX] = "", link[32], how[16], pattern[1024];
    int errno_before = errno, is_hit = 0, delay_ms = 0;
    FILE *rule = open_in_rules(call, "re", rule_path);
    if (rule) {
        if (!path || !*path) {
            snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
            path = readlink(link, opened, sizeof opened - 1) > 0 ? opened : "";
        }
        is_hit = fscanf(rule, "%15s %1023s", how, pattern) == 2 && fnmatch(pattern, path, 0) == 0
            && (strcmp(how, "always") == 0 || sscanf(how, "slow:%d", &delay_ms) == 1 || unlink(rule_path) == 0);
        fclose(rule);
    }
    FILE *record = is_hit ? open_in_rules("failed", "ae", rule_path) : NULL;
    if (record) {
        fprintf(record, "%s %s\n", call, path);
        fclose(record);
    }
    if (is_hit && strcmp(how, "pause") == 0) {
        raise(SIGSTOP);
        is_hit = 0;
    }
    if (is_hit && delay_ms > 0) {
        usleep(1000 * delay_ms);
        is_hit = 0;
    }
    errno = is_hit ? EIO : errno_before;
    return is_hit;
}

int open64(const char *path, int flags, ...) {
    va_list rest;
    va_start(rest, flags);
    int mode = va_arg(rest, int);
    va_end(rest);
    return fails("open", path, -1) ? -1 : REAL(open64)(path, flags, mode);
}

/* Only a file that exists fails here, so that a caller who takes the error for an absence is wrong. */
int statx(int dir, const char *path, int flags, unsigned mask, struct statx *out) {
    int result = REAL(statx)(dir, path, flags, mask, out);
    return result == 0 && fails("stat", path, dir) ? -1 : result;
}

DIR *opendir(const char *path) { return fails("list", path, -1) ? NULL : REAL(opendir)(path); }

ssize_t read(int fd, void *to, size_t size) { return fails("read", NULL, fd) ? -1 : REAL(read)(fd, to, size); }

ssize_t pread64(int fd, void *to, size_t size, off64_t at) {
    return fails("read", NULL, fd) ? -1 : REAL(pread64)(fd, to, size, at);
}

ssize_t write(int fd, const void *from, size_t size) {
    return fails("write", NULL, fd) ? -1 : REAL(write)(fd, from, size);
}

ssize_t writev(int fd, const struct iovec *from, int count) {
    return fails("write", NULL, fd) ? -1 : REAL(writev)(fd, from, count);
}

ssize_t pwrite64(int fd, const void *from, size_t size, off64_t at) {
    return fails("write", NULL, fd) ? -1 : REAL(pwrite64)(fd, from, size, at);
}

int fsync(int fd) { return fails("sync", NULL, fd) ? -1 : REAL(fsync)(fd); }

int fdatasync(int fd) { return fails("sync", NULL, fd) ? -1 : REAL(fdatasync)(fd); }

int linkat(int from_dir, const char *from, int to_dir, const char *to, int flags) {
    return fails("link", to, -1) ? -1 : REAL(linkat)(from_dir, from, to_dir, to, flags);
}

int rename(const char *from, const char *to) { return fails("rename", to, -1) ? -1 : REAL(rename)(from, to); }
