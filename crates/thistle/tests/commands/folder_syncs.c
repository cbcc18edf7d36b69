// Preloaded into a command, this adds each folder that it syncs to the file SYNCED_FOLDERS. With
// FOLDER_SYNC_FAILS, those syncs fail instead.
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

int fsync(int file) {
    struct stat status;
    if (fstat(file, &status) == 0 && S_ISDIR(status.st_mode)) {
        if (getenv("FOLDER_SYNC_FAILS")) {
            errno = EIO;
            return -1;
        }
        FILE *list = fopen(getenv("SYNCED_FOLDERS"), "a");
        fprintf(list, "%lu\n", (unsigned long)status.st_ino);
        fclose(list);
    }
    return syscall(SYS_fsync, file);
}
