// What the kernel alone charges a process that sleeps between datagrams, for several ways to wait
// and to sync. All ways run at once, interleaved, so that they share the machine's other load.
//
//     cc -O2 floor.c -o /tmp/floor && /tmp/floor FOLDER
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <fcntl.h>
#include <poll.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

enum { POLL, POLL_ONE, EPOLL, BLOCK, REPLY, SYNC, ONE_HEAD, NO_HEAD, DIRECT, WAYS };
static const char *NAMES[WAYS] = {
    "ppoll on socket and waker", "ppoll on the socket alone", "epoll, edge-triggered",
    "one blocking receive",      "ppoll, and a reply",        "ppoll, fdatasync, 2 head writes",
    "  1 head write",            "  no head",                 "  O_DIRECT|O_DSYNC, 1 head write"};
enum { EACH = 20, PROCESSES = EACH * WAYS, ROUNDS = 100, PAGE = 4096 };

static double cpu_us(void) {
    struct timespec time;
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return time.tv_sec * 1e6 + time.tv_nsec / 1e3;
}

static int scratch_file(const char *folder, int flags) {
    static char zeros[PAGE] __attribute__((aligned(PAGE)));
    int file = open(folder, O_TMPFILE | O_RDWR | flags, 0600);
    if (file < 0) perror(folder), exit(1);
    for (int page = 0; page < 32; page++) pwrite(file, zeros, PAGE, page * PAGE);
    fsync(file);
    return file;
}

static double serve(int way, int udp, const char *folder) {
    static char bytes[PAGE] __attribute__((aligned(PAGE)));
    int waker[2], epoll = epoll_create1(0), journal = -1, head = -1;
    socketpair(AF_UNIX, SOCK_DGRAM, 0, waker);
    if (way >= SYNC) {
        journal = scratch_file(folder, way == DIRECT ? O_DIRECT | O_DSYNC : 0);
        head = scratch_file(folder, 0);
    }
    struct epoll_event event = {EPOLLIN | EPOLLET};
    if (way == EPOLL) epoll_ctl(epoll, EPOLL_CTL_ADD, udp, &event);
    struct timeval patience = {10};
    setsockopt(udp, SOL_SOCKET, SO_RCVTIMEO, &patience, sizeof patience);
    double start = 0;
    int turns = 0;
    for (int got = 0; got < ROUNDS; turns++) {
        struct pollfd sources[] = {{waker[0], POLLIN}, {udp, POLLIN}};
        struct timespec timeout = {10};
        if (way == EPOLL) epoll_pwait2(epoll, &event, 1, &timeout, NULL);
        else if (way == POLL_ONE) ppoll(sources + 1, 1, &timeout, NULL);
        else if (way != BLOCK) ppoll(sources, 2, &timeout, NULL);
        struct sockaddr_in from;
        struct iovec part = {bytes, PAGE};
        struct mmsghdr headers[16];
        for (int index = 0; index < 16; index++)
            headers[index].msg_hdr = (struct msghdr){&from, sizeof from, &part, 1};
        int count = recvmmsg(udp, headers, 16, way == BLOCK ? MSG_WAITFORONE : MSG_DONTWAIT, NULL);
        if (count <= 0) continue;
        if (got == 0) start = cpu_us(), turns = -1;
        got += count;
        if (way == REPLY) sendto(udp, bytes, 200, 0, (void *)&from, sizeof from);
        if (way == DIRECT) pwrite(journal, bytes, 1024, got * 512);
        else if (way >= SYNC) pwrite(journal, bytes, 600, got * 600), fdatasync(journal);
        if (way == SYNC) pwrite(head, bytes, 28, 0), pwrite(head, bytes, 28, 512);
        if (way == ONE_HEAD || way == DIRECT) pwrite(head, bytes, 540, 0);
    }
    return (cpu_us() - start) / turns;
}

int main(int count, char **arguments) {
    if (count != 2) return fputs("usage: floor FOLDER\n", stderr), 2;
    double *costs = mmap(0, PAGE, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    struct sockaddr_in addresses[PROCESSES];
    for (int index = 0; index < PROCESSES; index++) {
        int udp = socket(AF_INET, SOCK_DGRAM, 0);
        socklen_t length = sizeof *addresses;
        addresses[index] = (struct sockaddr_in){AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
        bind(udp, (void *)&addresses[index], length);
        getsockname(udp, (void *)&addresses[index], &length);
        if (fork() == 0) alarm(60), costs[index] = serve(index % WAYS, udp, arguments[1]), exit(0);
        close(udp);
    }
    sleep(2);
    char message[200] = {0};
    int udp = socket(AF_INET, SOCK_DGRAM, 0);
    for (int round = 0; round < ROUNDS; round++)
        for (int step = 0, first = rand(); step < PROCESSES; step++) {
            int index = (first % PROCESSES + step * 77) % PROCESSES;
            sendto(udp, message, sizeof message, 0, (void *)&addresses[index], sizeof *addresses);
            usleep(250);
        }
    while (wait(NULL) > 0) {}
    for (int way = 0; way < WAYS; way++) {
        double sum = 0;
        for (int index = way; index < PROCESSES; index += WAYS) sum += costs[index];
        printf("%-34s %6.1f us a turn\n", NAMES[way], sum / EACH);
    }
}
