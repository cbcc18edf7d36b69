// Preloaded, this gives a process the ways of other file systems.
//
// BAD_FILE, BAD_OFFSET: that page fails every read, and every write to a part of it, until all of it is written or
//   cut off. That makes the file CURED.
// IS_SMB: a locked file cannot be read through another descriptor.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#define PAGE 4096

static _Atomic int lock_holder = -1;

static int is_same(int file, struct stat *other) {
    struct stat own;
    return fstat(file, &own) == 0 && own.st_ino == other->st_ino && own.st_dev == other->st_dev;
}

static off64_t bad_start(void) { return atoll(getenv("BAD_OFFSET")); }

static int touches_bad(int file, off64_t start, off64_t end) {
    struct stat bad;
    return getenv("BAD_FILE") && end > bad_start() && start < bad_start() + PAGE &&
           stat(getenv("BAD_FILE"), &bad) == 0 && is_same(file, &bad) && access(getenv("CURED"), F_OK) != 0;
}

static int fails(int file, off64_t start, size_t length) {
    return touches_bad(file, start, start + length) && (errno = EIO);
}

static void cure(void) { close(creat(getenv("CURED"), 0600)); }

static int is_locked_out(int file) {
    struct stat locked;
    return file != lock_holder && fstat(lock_holder, &locked) == 0 && is_same(file, &locked) && (errno = EACCES);
}

ssize_t pread64(int file, void *bytes, size_t length, off64_t start) {
    if (is_locked_out(file) || fails(file, start, length)) return -1;
    return syscall(SYS_pread64, file, bytes, length, start);
}

ssize_t read(int file, void *bytes, size_t length) {
    off64_t start = lseek64(file, 0, SEEK_CUR);
    if (is_locked_out(file) || (start >= 0 && fails(file, start, length))) return -1;
    return syscall(SYS_read, file, bytes, length);
}

ssize_t pwrite64(int file, const void *bytes, size_t length, off64_t start) {
    if (fails(file, start, length)) {
        if (start > bad_start() || start + (off64_t)length < bad_start() + PAGE) return -1;
        cure();
    }
    return syscall(SYS_pwrite64, file, bytes, length, start);
}

int ftruncate64(int file, off64_t length) {
    if (touches_bad(file, length, length + (1 << 30)) && length <= bad_start()) cure();
    return syscall(SYS_ftruncate, file, length);
}

int flock(int file, int how) {
    struct stat own;
    if (getenv("IS_SMB") && fstat(file, &own) == 0 && S_ISREG(own.st_mode)) lock_holder = how & LOCK_EX ? file : -1;
    return syscall(SYS_flock, file, how);
}
