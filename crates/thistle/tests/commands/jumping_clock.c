// Sets a program's date ahead by two days, while its folder has a file named `jump`.

#include <errno.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time), error = errno;
    if (result == 0 && clock == CLOCK_REALTIME && access("jump", F_OK) == 0) time->tv_sec += 48 * 3600;
    errno = error;
    return result;
}
