// cc -O1 model.c -lm -lpthread
// model DIR WRITERS SYNCS_PER_S SECONDS VARIANT...: times commits of many writers on one disk.
// With APART in the environment, writers make their files one after the other, and share no block of inodes.
// WORK_US in the environment is the CPU that a writer burns before each commit.
// The variants take turns every 2 s, so that all meet the same neighbours. A variant is a set of letters:
//   s  write the spare, which grows     h  write the head       l  set the length of synced.N
//   r  rename it                        d  sync the folder      f  sync synced.N instead
//   w  start the journal's write, rename, and only then wait: unsafe, for the size of the prize
//   p  sync the folder on a second thread, beside the journal: the same
//   o  wait for the journal's pages, and leave the flush to the folder's sync: the same
//   -  a bare write and fdatasync into blocks that exist
#define _GNU_SOURCE
#include <fcntl.h>
#include <math.h>
#include <pthread.h>
#include <semaphore.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

enum { FRAME = 700, JOURNAL = 256 << 10, MOST = 1 << 18 };
struct tally { long count, sleeps, cpu_ns, queued_ns; float ms[MOST]; };
static int folder;
static sem_t asked, done;

static double now(clockid_t clock) {
    struct timespec t;
    clock_gettime(clock, &t);
    return t.tv_sec + t.tv_nsec / 1e9;
}

static long queued_ns(int schedstat) {
    char text[99] = {0};
    long ran = 0, queued = 0;
    if (pread(schedstat, text, 98, 0) > 0) sscanf(text, "%ld %ld", &ran, &queued);
    return queued;
}

static long sleeps(void) {
    struct rusage usage;
    getrusage(RUSAGE_SELF, &usage);
    return usage.ru_nvcsw;
}

static void *sync_folder(void *unused) {
    for (;;) sem_wait(&asked), fsync(folder), sem_post(&done);
    return unused;
}

static int make(const char *name) { return open(name, O_RDWR | O_CREAT, 0600); }

static void writer(int id, double rate, double start, int seconds, int count, char **variants, struct tally *tallies) {
    static char page[4096];
    char from[32] = "synced.0", to[32];
    if (getenv("APART")) usleep(id * 10000); else usleep(fmax(0, start - 3.5 - now(CLOCK_MONOTONIC)) * 1e6);
    sprintf(to, "%d", id), mkdir(to, 0700), chdir(to), mkdir("spare", 0700), srand48(id);
    int journal = make("journal"), head = make("head"), spare = make("spare/journal"), name = make(from);
    for (int i = 0; getenv("APART") && i < 26; i++) sprintf(to, "pad%d", i), close(make(to));
    int schedstat = open("/proc/thread-self/schedstat", O_RDONLY);
    folder = open(".", O_RDONLY);
    for (int at = 0; at < JOURNAL; at += sizeof page) pwrite(journal, page, sizeof page, at);
    fsync(journal), fsync(folder);
    double work = atof(getenv("WORK_US") ?: "0") / 1e6;
    pthread_t thread;
    pthread_create(&thread, 0, sync_folder, 0);
    for (long n = 1;; n++) {
        usleep(-log(1 - drand48()) / rate * 1e6);
        int second = floor(now(CLOCK_MONOTONIC) - start);
        if (second >= seconds) _exit(0);
        if (second < 0) continue;
        for (double until = now(CLOCK_THREAD_CPUTIME_ID) + work; now(CLOCK_THREAD_CPUTIME_ID) < until;) {}
        const char *v = variants[second / 2 % count];
        struct tally *t = &tallies[second / 2 % count];
        long at = n * FRAME % (JOURNAL - FRAME), slept = sleeps(), queued = queued_ns(schedstat);
        double began = now(CLOCK_MONOTONIC), cpu = now(CLOCK_PROCESS_CPUTIME_ID);
        int is_early = strchr(v, 'w') || strchr(v, 'p');
        pwrite(journal, page, FRAME, at);
        if (strchr(v, 'w')) sync_file_range(journal, at, FRAME, SYNC_FILE_RANGE_WRITE);
        if (strchr(v, 'o')) sync_file_range(journal, at, FRAME, 7); else if (!is_early) fdatasync(journal);
        if (strchr(v, 's')) pwrite(spare, page, FRAME, n * FRAME);
        if (strchr(v, 'l')) ftruncate(name, 4097 + n);
        if (strchr(v, 'r')) sprintf(to, "synced.%ld", n), rename(from, to), strcpy(from, to);
        if (strchr(v, 'p')) sem_post(&asked); else if (strchr(v, 'd')) fsync(folder);
        if (strchr(v, 'f')) fsync(name);
        if (is_early) fdatasync(journal);
        if (strchr(v, 'p')) sem_wait(&done);
        if (strchr(v, 'h')) pwrite(head, page, 540, 0);
        t->ms[__sync_fetch_and_add(&t->count, 1) % MOST] = (now(CLOCK_MONOTONIC) - began) * 1e3;
        __sync_fetch_and_add(&t->cpu_ns, (long)((now(CLOCK_PROCESS_CPUTIME_ID) - cpu) * 1e9));
        __sync_fetch_and_add(&t->queued_ns, queued_ns(schedstat) - queued);
        __sync_fetch_and_add(&t->sleeps, sleeps() - slept);
    }
}

static int ascending(const void *a, const void *b) { return (*(float *)a > *(float *)b) - (*(float *)a < *(float *)b); }

int main(int argc, char **argv) {
    if (argc < 6 || chdir(argv[1])) return fputs("model DIR WRITERS SYNCS_PER_S SECONDS VARIANT...\n", stderr), 2;
    int count = argc - 5;
    struct tally *tallies = mmap(0, count * sizeof *tallies, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    double start = now(CLOCK_MONOTONIC) + 4;
    for (int id = 0; id < atoi(argv[2]); id++)
        if (!fork()) writer(id, atof(argv[3]), start, atoi(argv[4]), count, argv + 5, tallies);
    while (wait(0) > 0) {}
    puts("variant  commits  mean_ms   p50    p99  awaiting_core_ms  sleeps  cpu_us");
    for (int i = 0; i < count; i++) {
        struct tally *t = &tallies[i];
        long n = t->count < MOST ? t->count : MOST;
        double sum = 0;
        qsort(t->ms, n, sizeof *t->ms, ascending);
        for (long k = 0; k < n; k++) sum += t->ms[k];
        printf("%-8s %7ld %8.2f %6.2f %6.1f %12.2f %11.1f %7.0f\n", argv[5 + i], n, sum / n, t->ms[n / 2], t->ms[n * 99 / 100],
               t->queued_ns / 1e6 / t->count, (double)t->sleeps / t->count, t->cpu_ns / 1e3 / t->count);
    }
}
