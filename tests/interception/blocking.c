/* Each call that can block, made as by a program that uses no signals: once, and counting on all of it. */
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <linux/aio_abi.h>
#include <linux/futex.h>
#include <mqueue.h>
#include <netinet/in.h>
#include <poll.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/msg.h>
#include <sys/random.h>
#include <sys/sem.h>
#include <sys/sendfile.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/timerfd.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

#define BYTES (1 << 20)
#define MS 1500
#define LENGTH &(struct timespec){1, 500000000}
#define MESSAGES 1000

static unsigned char pattern[BYTES];
static const char *folder = FOLDER;

__attribute__((constructor)) static void fill(void) {
    for (int at = 0; at < BYTES; at++) pattern[at] = at % 251;
}

static double now(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec + time.tv_nsec / 1e9;
}

static void rest(void) { usleep(MS * 1000); }

/* Each check returns 0, or else says what went wrong. */
static const char *verdict(long result, long expected, double took) {
    char *text = 0;
    if (result != expected || took < MS / 1000.0 - 0.1) asprintf(&text, "%ld after %.2f s, not %ld", result, took, expected);
    return text;
}

/* `other` runs in a second thread, with the same descriptors `f`. It returns 0 if it was given the right bytes. */
#define CHECK(name, setup, call, expected, other)                      \
    static void *other_##name(void *given) {                           \
        int *f = given;                                                \
        return (void *)(long)(other);                                  \
    }                                                                  \
    const char *check_##name(void) {                                   \
        int f[3] = {0};                                                \
        unsigned char *room = calloc(BYTES, 1);                        \
        pthread_t thread;                                              \
        void *wrong;                                                   \
        setup;                                                         \
        double began = now();                                          \
        pthread_create(&thread, 0, other_##name, f);                   \
        long result = call;                                            \
        const char *text = verdict(result < 0 ? -errno : result, expected, now() - began); \
        if (text) return text;                                         \
        pthread_join(thread, &wrong);                                  \
        return wrong ? "other bytes came" : 0;                         \
    }

static int drain(int from) {
    unsigned char *got = malloc(BYTES);
    for (long at = 0, count; at < BYTES; at += count) {
        if (at == 0 || at == BYTES / 2) rest();
        if ((count = read(from, got + at, (at < BYTES / 2 ? BYTES / 2 : BYTES) - at)) <= 0) return 1;
    }
    return memcmp(got, pattern, BYTES) != 0;
}

static int feed(int to, int pieces, int bytes) {
    for (int piece = 0; piece < pieces; piece++) {
        usleep(MS * 1000 / pieces);
        write(to, pattern + piece * bytes, bytes);
    }
    return 0;
}

static int drain_messages(int from) {
    rest();
    for (int count = 0; count < MESSAGES; count++) {
        unsigned char got;
        if (read(from, &got, 1) != 1 || got != pattern[count]) return 1;
    }
    return 0;
}

static struct iovec *thirds(unsigned char *start, int bytes) {
    struct iovec *vector = calloc(4, sizeof *vector);
    vector[0] = (struct iovec){start, 7};
    vector[1] = (struct iovec){start + 7, bytes / 3};
    vector[3] = (struct iovec){start + 7 + bytes / 3, bytes - 7 - bytes / 3};
    return vector;
}

static struct mmsghdr *bytewise(unsigned char *start) {
    struct mmsghdr *messages = calloc(MESSAGES, sizeof *messages);
    struct iovec *vector = calloc(MESSAGES, sizeof *vector);
    for (int at = 0; at < MESSAGES; at++) {
        vector[at] = (struct iovec){start + at, 1};
        messages[at].msg_hdr = (struct msghdr){.msg_iov = vector + at, .msg_iovlen = 1};
    }
    return messages;
}

static long if_right(long count, unsigned char *got) { return count > 0 && memcmp(got, pattern, count) ? 0 : count; }
static void set_timeout(int socket, int option, int s) { setsockopt(socket, SOL_SOCKET, option, &(struct timeval){s, 500000}, 16); }

/* With the last tenth of a message. */
static int send_descriptor(int to) {
    struct { struct cmsghdr header; int descriptor; } control = {{CMSG_LEN(sizeof(int)), SOL_SOCKET, SCM_RIGHTS}, to};
    struct msghdr message = {0, 0, &(struct iovec){pattern + 900, 100}, 1, &control, sizeof control};
    return sendmsg(to, &message, 0) != 100;
}

/* Counts the bytes, and the descriptor. */
static long receive_descriptor(int from, unsigned char *room) {
    long control[8];
    struct msghdr message = {0, 0, thirds(room, 1000), 4, control, sizeof control};
    long count = if_right(recvmsg(from, &message, MSG_WAITALL), room);
    return count + (message.msg_controllen == CMSG_SPACE(sizeof(int)));
}

#define PIPE pipe(f)
#define STREAM socketpair(AF_UNIX, SOCK_STREAM, 0, f)
#define DATAGRAMS socketpair(AF_UNIX, SOCK_DGRAM, 0, f)
#define MESSAGE(start, bytes) &(struct msghdr){.msg_iov = thirds(start, bytes), .msg_iovlen = 4}
#define LATER(call) (rest(), call, 0)
#define TWO_OPENINGS f[0] = mkstemp(strcat(strcpy(room, folder), "/XXXXXX")); f[1] = open(room, O_RDWR)
#define LOCK(kind) &(struct flock){.l_type = kind}
#define REMOVING(call, removal) ({ long got = call; int error = errno; removal; errno = error; got; })

CHECK(write_to_pipe, PIPE, write(f[1], pattern, BYTES), BYTES, drain(f[0]))
CHECK(write_to_socket, STREAM, write(f[1], pattern, BYTES), BYTES, drain(f[0]))
CHECK(writev, PIPE, writev(f[1], thirds(pattern, BYTES), 4), BYTES, drain(f[0]))
CHECK(pwritev2, PIPE, pwritev2(f[1], thirds(pattern, BYTES), 4, -1, 0), BYTES, drain(f[0]))
CHECK(send, STREAM, send(f[1], pattern, BYTES, MSG_NOSIGNAL), BYTES, drain(f[0]))
CHECK(send_in_time, STREAM; set_timeout(f[1], SO_SNDTIMEO, 200), send(f[1], pattern, BYTES, 0), BYTES, drain(f[0]))
CHECK(sendmsg, STREAM, sendmsg(f[1], (MESSAGE(pattern, BYTES)), 0), BYTES, drain(f[0]))
CHECK(sendfile, STREAM; pwrite(f[2] = memfd_create("sent", 0), pattern, BYTES, 0), sendfile(f[1], f[2], 0, BYTES), BYTES, drain(f[0]))
CHECK(sendmmsg, DATAGRAMS, sendmmsg(f[1], bytewise(pattern), MESSAGES, 0), MESSAGES, drain_messages(f[0]))
CHECK(recv_all, STREAM, if_right(recv(f[0], room, 1000, MSG_WAITALL), room), 1000, feed(f[1], 10, 100))
CHECK(recvmsg_all, STREAM, if_right(recvmsg(f[0], (MESSAGE(room, 1000)), MSG_WAITALL), room), 1000, feed(f[1], 10, 100))
CHECK(recvmsg_descriptor, STREAM, receive_descriptor(f[0], room), 1001, feed(f[1], 9, 100) || send_descriptor(f[1]))
CHECK(recvmmsg, DATAGRAMS, if_right(recvmmsg(f[0], bytewise(room), 10, 0, 0), room), 10, feed(f[1], 10, 1))
CHECK(recv_part_in_time, STREAM; set_timeout(f[0], SO_RCVTIMEO, 1); write(f[1], "x", 1), recv(f[0], room, 2, MSG_WAITALL), 1, 0)
CHECK(recv_in_vain, STREAM; set_timeout(f[0], SO_RCVTIMEO, 1), recv(f[0], room, 1, 0), -EAGAIN, 0)
CHECK(read_pipe, PIPE, read(f[0], room, BYTES), 100, feed(f[1], 1, 100))
CHECK(readv, PIPE, readv(f[0], thirds(room, BYTES), 4), 100, feed(f[1], 1, 100))
CHECK(read_event, f[0] = eventfd(0, 0), read(f[0], room, 8), 8, LATER(eventfd_write(f[0], 1)))
CHECK(read_timer, f[0] = timerfd_create(CLOCK_MONOTONIC, 0),
      (timerfd_settime(f[0], 0, &(struct itimerspec){{0}, {1, 500000000}}, 0), read(f[0], room, 8)), 8, 0)
CHECK(splice, PIPE; pipe((int *)room), splice(f[0], 0, ((int *)room)[1], 0, BYTES, 0), 100, feed(f[1], 1, 100))
CHECK(tee, PIPE; pipe((int *)room), tee(f[0], ((int *)room)[1], BYTES, 0), 100, feed(f[1], 1, 100))
CHECK(accept, bind(f[0] = socket(AF_INET, SOCK_STREAM, 0), &(struct sockaddr_in){AF_INET, 0, {htonl(INADDR_LOOPBACK)}}, 16);
      listen(f[0], 1); set_timeout(f[0], SO_RCVTIMEO, 1), accept(f[0], 0, 0), -EAGAIN, 0)
CHECK(flock, TWO_OPENINGS; flock(f[0], LOCK_EX), flock(f[1], LOCK_EX), 0, LATER(flock(f[0], LOCK_UN)))
CHECK(fcntl, TWO_OPENINGS; fcntl(f[0], F_OFD_SETLK, LOCK(F_WRLCK)), fcntl(f[1], F_OFD_SETLKW, LOCK(F_WRLCK)), 0,
      LATER(fcntl(f[0], F_OFD_SETLK, LOCK(F_UNLCK))))
CHECK(poll, PIPE, poll((&(struct pollfd){f[0], POLLIN}), 1, MS), 0, 0)
CHECK(poll_for_ever, PIPE, poll((&(struct pollfd){f[0], POLLIN}), 1, -1), 1, feed(f[1], 1, 1))
CHECK(ppoll, PIPE, ppoll((&(struct pollfd){f[0], POLLIN}), 1, (LENGTH), 0), 0, 0)
CHECK(select, , select(0, 0, 0, 0, (&(struct timeval){1, 500000})), 0, 0)
CHECK(pselect, , pselect(0, 0, 0, 0, (LENGTH), 0), 0, 0)
CHECK(epoll_wait, , epoll_wait(epoll_create1(0), (void *)room, 1, MS), 0, 0)
CHECK(epoll_pwait, , epoll_pwait(epoll_create1(0), (void *)room, 1, MS, 0), 0, 0)
CHECK(epoll_pwait2, , syscall(SYS_epoll_pwait2, epoll_create1(0), room, 1, (LENGTH), 0, 8), 0, 0)
CHECK(nanosleep, , syscall(SYS_nanosleep, (LENGTH), 0), 0, 0)
CHECK(nanosleep_with_rest, , nanosleep((LENGTH), (void *)room), 0, 0)
CHECK(usleep, , usleep(MS * 1000), 0, 0)
CHECK(sleep, , sleep(2), 0, 0)
CHECK(futex, , syscall(SYS_futex, room, FUTEX_WAIT, 0, (LENGTH)), -ETIMEDOUT, 0)
CHECK(sigtimedwait, , sigtimedwait((void *)room, 0, (LENGTH)), -EAGAIN, 0)
CHECK(io_getevents, syscall(SYS_io_setup, 1, room), syscall(SYS_io_getevents, *(aio_context_t *)room, 1, 1, room + 8, (LENGTH)), 0, 0)
CHECK(semop, f[0] = semget(IPC_PRIVATE, 1, 0600), REMOVING(semop(f[0], &(struct sembuf){0, -1}, 1), semctl(f[0], 0, IPC_RMID)), 0,
      LATER(semctl(f[0], 0, SETVAL, 1)))
CHECK(semtimedop, f[0] = semget(IPC_PRIVATE, 1, 0600),
      REMOVING(semtimedop(f[0], &(struct sembuf){0, -1}, 1, LENGTH), semctl(f[0], 0, IPC_RMID)), -EAGAIN, 0)
CHECK(msgrcv, f[0] = msgget(IPC_PRIVATE, 0600), REMOVING(msgrcv(f[0], room, 8, 0, 0), msgctl(f[0], IPC_RMID, 0)), 8,
      LATER(msgsnd(f[0], pattern, 8, 0)))
