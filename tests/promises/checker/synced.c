/* Preloaded into a swarm, this keeps what a power cut would spare: each file and folder as of its last sync.
 *
 * $SYNCED_TO/INODE gets a file's bytes, or a folder's lines of "INODE TYPE NAME". Syncing a file does not
 * save its name, nor a folder its files' bytes, which is all that POSIX promises. The real sync is left out,
 * since only this copy is ever read after a cut.
 */
#define _GNU_SOURCE
#include <dirent.h>
#include <fcntl.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <unistd.h>

/* A spare link stops the file system from giving a deleted file's inode to another. */
static void pin(int folder, const char *name, unsigned long inode) {
    char path[PATH_MAX];
    snprintf(path, sizeof path, "%s/%lu.pin", getenv("SYNCED_TO"), inode);
    linkat(folder, name, AT_FDCWD, path, AT_SYMLINK_FOLLOW);
}

static void save_folder(const char *source, int out) {
    DIR *folder = opendir(source);
    if (!folder) abort();
    for (struct dirent *entry; (entry = readdir(folder));) {
        struct stat status;
        if (fstatat(dirfd(folder), entry->d_name, &status, AT_SYMLINK_NOFOLLOW)) continue;
        pin(dirfd(folder), entry->d_name, status.st_ino);
        dprintf(out, "%lu %c %s\n", status.st_ino, S_ISDIR(status.st_mode) ? 'd' : 'f', entry->d_name);
    }
    closedir(folder);
}

static void save_file(int fd, const char *source, int out) {
    /* Closing a second descriptor would drop SQLite's locks, so open one only where this cannot be read. */
    int in = (fcntl(fd, F_GETFL) & O_ACCMODE) == O_WRONLY ? open(source, O_RDONLY) : fd;
    off_t offset = 0;
    ssize_t sent;
    while ((sent = sendfile(out, in, &offset, 1 << 30)) > 0) continue;
    if (sent < 0) abort();
    if (in != fd) close(in);
}

int fsync(int fd) {
    char source[64], partial[PATH_MAX], whole[PATH_MAX];
    struct stat status;
    if (fstat(fd, &status)) return -1;
    snprintf(source, sizeof source, "/proc/self/fd/%d", fd);
    snprintf(partial, sizeof partial, "%s/%d.partial", getenv("SYNCED_TO"), gettid());
    snprintf(whole, sizeof whole, "%s/%lu", getenv("SYNCED_TO"), status.st_ino);
    int out = open(partial, O_WRONLY | O_CREAT | O_TRUNC, 0600);
    if (out < 0) abort();
    if (S_ISDIR(status.st_mode)) {
        save_folder(source, out);
    } else {
        pin(AT_FDCWD, source, status.st_ino);
        save_file(fd, source, out);
    }
    close(out);
    return rename(partial, whole);
}

int fdatasync(int fd) { return fsync(fd); }
