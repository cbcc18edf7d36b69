// Preloaded, this makes the 4 KiB from BAD_OFFSET on of the file BAD_FILE unreadable, for the first
// BAD_READS reads that touch them. As on Linux, a read that begins before them gives what it can.
#define _GNU_SOURCE
#include <errno.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static _Atomic long failed_reads;

// How many of the bytes can be read, or -1.
static ssize_t readable(int file, size_t length, off64_t offset) {
    off64_t first = atoll(getenv("BAD_OFFSET"));
    struct stat bad, own;
    int touches = offset + (off64_t)length > first && offset < first + 4096 &&
                  stat(getenv("BAD_FILE"), &bad) == 0 && fstat(file, &own) == 0 &&
                  bad.st_ino == own.st_ino && bad.st_dev == own.st_dev;
    if (!touches || failed_reads++ >= atol(getenv("BAD_READS"))) return length;
    if (offset < first) return first - offset;
    errno = EIO;
    return -1;
}

ssize_t pread64(int file, void *bytes, size_t length, off64_t offset) {
    ssize_t count = readable(file, length, offset);
    return count < 0 ? -1 : syscall(SYS_pread64, file, bytes, count, offset);
}

ssize_t read(int file, void *bytes, size_t length) {
    off64_t offset = lseek64(file, 0, SEEK_CUR);
    ssize_t count = offset < 0 ? (ssize_t)length : readable(file, length, offset);
    return count < 0 ? -1 : syscall(SYS_read, file, bytes, count);
}
