/* Preloaded, this fails each read of a sector that begins with the mark. As on a disk, a write cures it. */
#define _GNU_SOURCE
#include <errno.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

#define SECTOR 512
#define MARK "\xba\xd5\xec\x70"

/* A read that begins before the bad sector is cut short there, as the kernel does. */
static ssize_t readable(int file, size_t size, off_t from) {
    char head[4];
    for (off_t at = from - from % SECTOR; from >= 0 && at < from + (off_t)size; at += SECTOR) {
        if (syscall(SYS_pread64, file, head, 4, at) < 4) break;
        if (!memcmp(head, MARK, 4)) return at > from ? at - from : (errno = EIO, -1);
    }
    return size;
}

ssize_t pread64(int file, void *into, size_t size, off64_t from) {
    ssize_t count = readable(file, size, from);
    return count < 0 ? -1 : syscall(SYS_pread64, file, into, count, from);
}

ssize_t pread(int file, void *into, size_t size, off_t from) { return pread64(file, into, size, from); }

ssize_t read(int file, void *into, size_t size) {
    ssize_t count = readable(file, size, lseek(file, 0, SEEK_CUR));
    return count < 0 ? -1 : syscall(SYS_read, file, into, count);
}

/* Copies then go through `read`. */
ssize_t sendfile64(int to, int from, off64_t *at, size_t size) { return errno = EINVAL, -1; }
