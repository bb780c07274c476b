/* Preloaded, this fails a spell of the reads of files under a folder, and changes no byte. */
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static char chosen[4096];
static long seen, first, end;

/* Counts from now on. Returns how many reads the last spell has seen. */
long spell(const char *folder, long from, long count) {
    long before = seen;
    snprintf(chosen, sizeof chosen, "%s", folder);
    seen = 0, first = from, end = from + count;
    return before;
}

static int fails(int file) {
    char name[64], path[4096] = "";
    if (!*chosen) return 0;
    snprintf(name, sizeof name, "/proc/self/fd/%d", file);
    if (readlink(name, path, sizeof path - 1) < 0 || strncmp(path, chosen, strlen(chosen))) return 0;
    seen++;
    return first < seen && seen <= end && (errno = EIO);
}

ssize_t read(int file, void *into, size_t size) { return fails(file) ? -1 : syscall(SYS_read, file, into, size); }

ssize_t pread64(int file, void *into, size_t size, off64_t from) {
    return fails(file) ? -1 : syscall(SYS_pread64, file, into, size, from);
}

ssize_t pread(int file, void *into, size_t size, off_t from) { return pread64(file, into, size, from); }

/* Copies then go through `read`. */
ssize_t sendfile64(int to, int from, off64_t *at, size_t size) { return errno = EINVAL, -1; }
