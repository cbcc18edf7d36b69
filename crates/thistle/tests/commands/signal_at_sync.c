// Preloaded into a command, this raises the signal SIGNAL as its sync number AT_SYNC begins.
#define _GNU_SOURCE
#include <signal.h>
#include <stdatomic.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

int fdatasync(int file) {
    static atomic_int count;
    if (++count == atoi(getenv("AT_SYNC"))) {
        raise(atoi(getenv("SIGNAL")));
    }
    return syscall(SYS_fdatasync, file);
}
