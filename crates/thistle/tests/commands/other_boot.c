// Has a program read the id of the machine's boot from the file `boot` in its folder, if there is one.

#include <fcntl.h>
#include <stdarg.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

int open64(const char *path, int flags, ...) {
    va_list rest;
    va_start(rest, flags);
    unsigned mode = va_arg(rest, unsigned);
    va_end(rest);
    if (strstr(path, "/boot_id") && access("boot", F_OK) == 0) path = "boot";
    return syscall(SYS_openat, AT_FDCWD, path, flags, mode);
}
