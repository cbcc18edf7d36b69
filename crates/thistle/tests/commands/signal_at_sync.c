// Preloaded into a command, this raises the signal SIGNAL as its sync number AT_SYNC begins, or as each does if that is 0.
#define _GNU_SOURCE
#include <signal.h>
#include <stdatomic.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

int fdatasync(int file) {
    static atomic_int count;
    int wanted = atoi(getenv("AT_SYNC"));
    if (++count == wanted || wanted == 0) {
        raise(atoi(getenv("SIGNAL")));
    }
    return syscall(SYS_fdatasync, file);
}
