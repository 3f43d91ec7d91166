// Preloaded into a server under test, so that its disk, clock and links can fail without root.
//
// The data folder acts as the page cache. What would survive a power loss is kept apart, in the
// "synced copy": for each file, its contents as of its last fsync, and for each folder, its names as of
// its last fsync. Both are filed under the inode's number and birth time, so renames and hard links
// need no attention. machine.rs rebuilds the data folder from the synced copy.
//
// A way of writing or syncing that is not seen here makes data less durable, never more: the
// checker may then raise a false alarm, but cannot miss a loss. The real fsync is skipped, because
// the synced copy stands for the disk.

#define _GNU_SOURCE
#include <arpa/inet.h>
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <ftw.h>
#include <limits.h>
#include <netdb.h>
#include <pthread.h>
#include <stdarg.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

enum { SLOTS = 4096, KEY_BYTES = 64, COPY_BYTES = 32 * 1024, AT_CURSOR = -1 };

// Set by the checker while the server runs. Mirrors `Switches` in machine.rs.
struct switches {
    int64_t disk_full, fsync_fails, clock_offset_s, disk_bytes;
    int64_t no_threads, no_descriptors, silent_name;
};

// The synced copy of the file `key` is current but for the bytes from `low` up to `high`. A file
// that has no slot, because it was never synced or was pushed out, is copied whole.
static struct slot {
    pthread_mutex_t lock;
    char key[KEY_BYTES];
    off_t low, high;
} slots[SLOTS];

struct file {
    char key[KEY_BYTES], link[32];
    struct statx stat;
    struct slot *slot;
};

static const volatile struct switches *switches;
static const char *data, *synced_copy;
static struct sockaddr_in source = {.sin_family = AF_INET};
static int (*real_clock_gettime)(clockid_t, struct timespec *);

static void require(bool holds, const char *what) {
    if (holds) return;
    fprintf(stderr, "the checker's shim cannot %s: %s\n", what, strerror(errno));
    abort();
}

__attribute__((constructor)) static void start(void) {
    real_clock_gettime = dlsym(RTLD_NEXT, "clock_gettime");
    data = getenv("SHOAL_SHIM_DATA");
    synced_copy = getenv("SHOAL_SHIM_SYNCED_COPY");
    inet_pton(AF_INET, getenv("SHOAL_SHIM_SOURCE"), &source.sin_addr);
    int fd = open(getenv("SHOAL_SHIM_SWITCHES"), O_RDONLY | O_CLOEXEC);
    switches = mmap(NULL, sizeof *switches, PROT_READ, MAP_SHARED, fd, 0);
    require(switches != MAP_FAILED, "map its switches");
    close(fd);
}

static int fail(int error) {
    errno = error;
    return -1;
}

// Mirrors `key` in synced_copy.rs.
static bool identify(int dir, const char *name, struct file *file) {
    struct statx *stat = &file->stat;
    if (statx(dir, name, AT_EMPTY_PATH | AT_SYMLINK_NOFOLLOW, STATX_ALL, stat) != 0) return false;
    bool born = stat->stx_mask & STATX_BTIME, folder = S_ISDIR(stat->stx_mode);
    snprintf(file->key, KEY_BYTES, "%c%llu-%lld", folder ? 'd' : 'f', stat->stx_ino,
             born ? stat->stx_btime.tv_sec * 1000000000LL + stat->stx_btime.tv_nsec : 0);
    file->slot = &slots[stat->stx_ino % SLOTS];
    return folder || S_ISREG(stat->stx_mode);
}

static bool in_data_folder(int fd, struct file *file) {
    if (!switches || !identify(fd, "", file)) return false;
    char path[PATH_MAX] = {0};
    snprintf(file->link, sizeof file->link, "/proc/self/fd/%d", fd);
    size_t length = strlen(data);
    return readlink(file->link, path, sizeof path - 1) > 0 && strncmp(path, data, length) == 0 &&
           (path[length] == '/' || path[length] == '\0');
}

// ---- A disk of limited size ----

static _Thread_local int64_t counted_bytes;

static int count_file(const char *path, const struct stat *stat, int kind) {
    (void)path;
    if (kind == FTW_F) counted_bytes += stat->st_size;
    return 0;
}

// The simulated disk's size, less the sizes of its files. `used_bytes` in machine.rs counts them alike.
static int64_t free_bytes(void) {
    counted_bytes = 0;
    ftw(data, count_file, 8);
    return counted_bytes < switches->disk_bytes ? switches->disk_bytes - counted_bytes : 0;
}

int statvfs(const char *path, struct statvfs *disk) {
    int (*real)(const char *, struct statvfs *) = dlsym(RTLD_NEXT, "statvfs");
    int result = real(path, disk);
    if (result == 0 && switches && switches->disk_bytes) {
        disk->f_frsize = 1;
        disk->f_blocks = switches->disk_bytes;
        disk->f_bavail = disk->f_bfree = free_bytes();
    }
    return result;
}

// ---- Writing ----

static ssize_t real_write(int fd, const struct iovec *parts, int count, off_t at) {
    return at == AT_CURSOR ? syscall(SYS_writev, fd, parts, count)
                           : syscall(SYS_pwritev, fd, parts, count, at, 0);
}

static ssize_t tracked_write(int fd, const struct iovec *parts, int count, off_t at) {
    struct file file;
    if (!in_data_folder(fd, &file)) return real_write(fd, parts, count, at);
    if (switches->disk_full) return fail(ENOSPC);
    if (switches->disk_bytes && count > 0 && free_bytes() < (int64_t)parts->iov_len) return fail(ENOSPC);
    struct slot *slot = file.slot;
    pthread_mutex_lock(&slot->lock);
    ssize_t written = real_write(fd, parts, count, at);
    if (written > 0 && strcmp(slot->key, file.key) == 0) {
        off_t end = at == AT_CURSOR ? lseek(fd, 0, SEEK_CUR) : at + written;
        if (end - written < slot->low) slot->low = end - written;
        if (end > slot->high) slot->high = end;
    }
    pthread_mutex_unlock(&slot->lock);
    return written;
}

ssize_t write(int fd, const void *bytes, size_t count) {
    return tracked_write(fd, &(struct iovec){(void *)bytes, count}, 1, AT_CURSOR);
}

ssize_t writev(int fd, const struct iovec *parts, int count) {
    return tracked_write(fd, parts, count, AT_CURSOR);
}

ssize_t pwrite64(int fd, const void *bytes, size_t count, off64_t at) {
    return tracked_write(fd, &(struct iovec){(void *)bytes, count}, 1, at);
}

int ftruncate64(int fd, off64_t length) {
    struct file file;
    if (!in_data_folder(fd, &file)) return syscall(SYS_ftruncate, fd, length);
    pthread_mutex_lock(&file.slot->lock);
    file.slot->key[0] = '\0';
    int result = syscall(SYS_ftruncate, fd, length);
    pthread_mutex_unlock(&file.slot->lock);
    return result;
}

// ---- Syncing ----

static void copy(int from, int to, off_t low, off_t high) {
    char bytes[COPY_BYTES];
    while (low < high) {
        ssize_t count = pread(from, bytes, high - low < COPY_BYTES ? high - low : COPY_BYTES, low);
        if (count <= 0) return;
        require(real_write(to, &(struct iovec){bytes, count}, 1, low) == count, "write the synced copy");
        low += count;
    }
}

static void copy_all_but_holes(int from, int to) {
    off_t low, high = 0;
    while ((low = lseek(from, high, SEEK_DATA)) >= 0 && (high = lseek(from, low, SEEK_HOLE)) >= 0)
        copy(from, to, low, high);
}

static void list_names(int folder, int to) {
    DIR *names = fdopendir(dup(folder));
    require(names != NULL, "list a folder");
    struct file child;
    for (struct dirent *entry; (entry = readdir(names));) {
        const char *name = entry->d_name;
        if (strcmp(name, ".") && strcmp(name, "..") && identify(folder, name, &child))
            dprintf(to, "%s %s\n", child.key, name);
    }
    closedir(names);
}

// Brings a file's or folder's synced copy up to date. If the server is killed halfway through, the copy
// is the old one, or has only part of the new bytes, as after a real power loss.
static void save(struct file *file) {
    struct slot *slot = file->slot;
    bool folder = S_ISDIR(file->stat.stx_mode), whole = folder || strcmp(slot->key, file->key) != 0;
    char path[PATH_MAX], draft[PATH_MAX];
    snprintf(path, sizeof path, "%s/%s", synced_copy, file->key);
    snprintf(draft, sizeof draft, "%s/%s.draft", synced_copy, file->key);
    int from = open(file->link, O_RDONLY | O_CLOEXEC);
    int to = whole ? open(draft, O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600)
                   : open(path, O_WRONLY | O_CLOEXEC);
    require(from >= 0 && to >= 0, "open a file or its copy");
    if (folder) {
        list_names(from, to);
    } else {
        whole ? copy_all_but_holes(from, to) : copy(from, to, slot->low, slot->high);
        require(syscall(SYS_ftruncate, to, lseek(from, 0, SEEK_END)) == 0, "size a copy");
        strcpy(slot->key, file->key);
    }
    close(from);
    close(to);
    require(!whole || rename(draft, path) == 0, "replace a copy");
}

int fsync(int fd) {
    struct file file;
    if (!in_data_folder(fd, &file)) return 0;
    pthread_mutex_lock(&file.slot->lock);
    bool fails = switches->fsync_fails;
    if (!fails) save(&file);
    // As in Linux, what a failed fsync did not write is marked clean: trying again does not save it.
    if (strcmp(file.slot->key, file.key) == 0) file.slot->low = INT64_MAX, file.slot->high = 0;
    pthread_mutex_unlock(&file.slot->lock);
    return fails ? fail(EIO) : 0;
}

int fdatasync(int fd) { return fsync(fd); }

// ---- Limits ----

#define REAL(function) ((__typeof__(&function))dlsym(RTLD_NEXT, #function))

int pthread_create(pthread_t *thread, const pthread_attr_t *how, void *(*run)(void *), void *with) {
    return switches && switches->no_threads ? EAGAIN : REAL(pthread_create)(thread, how, run, with);
}

// Rust opens files with this function. The shim's own files are opened with `open`, and never fail.
int open64(const char *path, int flags, ...) {
    if (switches && switches->no_descriptors) return fail(EMFILE);
    va_list rest;
    va_start(rest, flags);
    mode_t mode = va_arg(rest, mode_t);
    va_end(rest);
    return syscall(SYS_openat, AT_FDCWD, path, flags, mode);
}

DIR *opendir(const char *path) {
    if (!switches || !switches->no_descriptors) return REAL(opendir)(path);
    errno = EMFILE;
    return NULL;
}

int socket(int family, int type, int protocol) {
    if (switches && switches->no_descriptors) return fail(EMFILE);
    return syscall(SYS_socket, family, type, protocol);
}

int accept4(int fd, __SOCKADDR_ARG from, socklen_t *length, int flags) {
    if (switches && switches->no_descriptors) return fail(EMFILE);
    return syscall(SYS_accept4, fd, from, length, flags);
}

// ---- The clock and the network ----

// Makes look-ups of the silenced server's name hang. names.rs gives each server a name that is a
// hexadecimal number, whose last byte is the server's id.
int getaddrinfo(const char *host, const char *port, const struct addrinfo *hints,
                struct addrinfo **found) {
    bool is_server = switches && host && strncmp(host, "0x", 2) == 0;
    for (int waited_ms = 0; is_server && switches->silent_name == strtol(host, NULL, 16) % 256;) {
        if ((waited_ms += 10) > 10000) return EAI_AGAIN;
        usleep(10000);
    }
    return REAL(getaddrinfo)(host, port, hints, found);
}

int clock_gettime(clockid_t clock, struct timespec *now) {
    if (!switches) return syscall(SYS_clock_gettime, clock, now);
    int result = real_clock_gettime(clock, now);
    if (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE)
        now->tv_sec += switches->clock_offset_s;
    return result;
}

// Each server calls from a loopback address of its own, by which network.rs tells who is calling.
int connect(int fd, const struct sockaddr *to, socklen_t length) {
    if (to->sa_family == AF_INET) {
        setsockopt(fd, IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, &(int){1}, sizeof(int));
        bind(fd, (struct sockaddr *)&source, sizeof source);
    }
    return syscall(SYS_connect, fd, to, length);
}
