// cc -shared -fPIC shim.c -o shim.so. Unsafe for a store: it shows what each wait of a commit costs.
//   T_SYNC=1  the journal's pages are written, and only the folder's sync flushes them
//   T_SYNC=2  folders are not synced
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

// Several modes, as in 0/1/2, take turns every 3 s.
static int mode(void) {
    const char *modes = getenv("T_SYNC") ?: "0";
    return modes[time(0) / 3 % ((strlen(modes) + 1) / 2) * 2] - '0';
}

int fdatasync(int file) { return mode() == 1 ? sync_file_range(file, 0, 0, 7) : syscall(SYS_fdatasync, file); }

int fsync(int file) {
    struct stat about;
    return mode() == 2 && !fstat(file, &about) && S_ISDIR(about.st_mode) ? 0 : syscall(SYS_fsync, file);
}

// With T_SHORT=1, only a third of each long frame is written.
ssize_t pwrite64(int file, const void *bytes, size_t count, off_t at) {
    const char *modes = getenv("T_SHORT") ?: "0";
    int is_short = modes[time(0) / 3 % ((strlen(modes) + 1) / 2) * 2] == '1' && count > 1500 && count != 4096 && count < 200000;
    struct stat about;
    if (is_short && !fstat(file, &about) && about.st_size >= at + count && about.st_nlink)
        return syscall(SYS_pwrite64, file, bytes, count / 3, at) < 0 ? -1 : count;
    return syscall(SYS_pwrite64, file, bytes, count, at);
}
