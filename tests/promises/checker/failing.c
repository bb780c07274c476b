/* Preloaded into a peer, this fails some reads and listings of shards and packs while the file $FAILING exists. */
#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static int fails(const char *path) {
    if (!strstr(path, "/home/shards") && !strstr(path, "/home/packs")) return 0;
    if (access(getenv("FAILING"), F_OK) || random() % 8) return 0;
    errno = EIO;
    return 1;
}

static int fails_on(int fd) {
    char link[64], path[PATH_MAX] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    return readlink(link, path, sizeof path - 1) > 0 && fails(path);
}

#define REAL(name) ((__typeof__(name) *)dlsym(RTLD_NEXT, #name))

ssize_t read(int fd, void *into, size_t size) { return fails_on(fd) ? -1 : REAL(read)(fd, into, size); }

ssize_t pread64(int fd, void *into, size_t size, off64_t at) {
    return fails_on(fd) ? -1 : REAL(pread64)(fd, into, size, at);
}

DIR *opendir(const char *path) { return fails(path) ? NULL : REAL(opendir)(path); }
