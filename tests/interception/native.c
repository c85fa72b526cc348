// What a library might do. No call that matters goes through a function that a hook on the C library could see.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <semaphore.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <time.h>
#include <ucontext.h>
#include <sys/stat.h>
#include <unistd.h>

long raw(long number, long a, long b, long c) {
    asm volatile("syscall" : "+a"(number) : "D"(a), "S"(b), "d"(c) : "rcx", "r11", "memory");
    return number;
}

long draw(void) {
    long drawn;
    raw(SYS_getrandom, (long)&drawn, sizeof drawn, 0);
    return drawn;
}

// The kernel keeps all that these compare.
int keeps_registers(void) {
    long number = SYS_access, vector;
    char carry;
    asm volatile("movq %[mark], %%xmm5; stc; syscall; setc %[carry]; movq %%xmm5, %[vector]"
                 : "+a"(number), [carry] "=&q"(carry), [vector] "=&r"(vector)
                 : [mark] "r"(42L), "D"("/nowhere"), "S"(0L)
                 : "rcx", "r11", "xmm5", "memory");
    return carry && vector == 42 && number == -ENOENT;
}

static sem_t work, done;
static volatile long total;

static void *serve(void *unused) {
    for (;; total++) {
        sem_post(&done);
        while (sem_wait(&work)) {}
    }
}

static void *spin(void *unused) {
    for (;;) total++;
}

static void *draw_when_told(void *unused) {
    while (!total) {}
    total = draw() | 2;
    for (;;) {}
}

static void start(void *(*body)(void *)) {
    pthread_t thread;
    pthread_create(&thread, 0, body, 0);
}

void start_pool(void) { sem_init(&work, 0, 0), sem_init(&done, 0, 0), start(serve), sem_wait(&done); }
void start_spinner(void) { start(spin); }
void start_drawer(void) { start(draw_when_told); }

long use_pool(void) {
    sem_post(&work);
    while (sem_wait(&done)) {}
    return total;
}

void tell_drawer(void) {
    for (total = 1; total == 1;) {}
}

static void handle(int signal) { total = draw() | 1; }

// Both the handler's mask and that of the wait have SIGSYS.
int handles_signal_with_all_blocked(void) {
    struct sigaction action = {.sa_handler = handle}, seen;
    sigset_t all, before;
    sigfillset(&action.sa_mask), sigfillset(&all);
    sigaction(SIGUSR1, &action, 0), sigaction(SIGUSR1, 0, &seen);
    sigprocmask(SIG_SETMASK, &all, &before);
    total = 0;
    raise(SIGUSR1);
    sigdelset(&all, SIGUSR1), sigsuspend(&all);
    sigprocmask(SIG_SETMASK, &before, 0);
    return total && seen.sa_handler == handle && sigismember(&seen.sa_mask, SIGSYS);
}

static void note_cleanup(void *unused) { total = 1; }

static void *sleep_for_ever(void *unused) {
    pthread_cleanup_push(note_cleanup, 0);
    sem_post(&done);
    for (;;) pause();
    pthread_cleanup_pop(0);
}

int cancels_thread(void) {
    pthread_t thread;
    void *result;
    total = 0;
    sem_init(&done, 0, 0);
    pthread_create(&thread, 0, sleep_for_ever, 0);
    sem_wait(&done), usleep(20000);
    pthread_cancel(thread), pthread_join(thread, &result);
    return total && result == PTHREAD_CANCELED;
}

static void look_for_file(void) { total = raw(SYS_access, (long)"/nowhere", 0, 0); }

// As Go does: a stack too small for a signal's frame, and another for signals. What lies below it must stay as it is.
int calls_from_tiny_stack(void) {
    static char memory[64 << 10], for_signals[32 << 10];
    enum { STACK_BYTES = 1024 };
    ucontext_t here, there;
    sigaltstack(&(stack_t){.ss_sp = for_signals, .ss_size = sizeof for_signals}, 0);
    look_for_file();
    getcontext(&there);
    there.uc_stack = (stack_t){.ss_sp = memory + sizeof memory - STACK_BYTES, .ss_size = STACK_BYTES};
    there.uc_link = &here;
    makecontext(&there, look_for_file, 0);
    swapcontext(&here, &there);
    for (size_t at = 0; at < sizeof memory - STACK_BYTES; at++)
        if (memory[at]) return 0;
    stack_t now;
    sigaltstack(0, &now);
    return total == -ENOENT && now.ss_sp == for_signals;
}

int sets_smallest_signal_stack(void) {
    static char for_signals[4096];
    return sigaltstack(&(stack_t){.ss_sp = for_signals, .ss_size = sizeof for_signals}, 0);
}

long read_clock(int clock) {
    struct timespec now;
    clock_gettime(clock, &now);
    return now.tv_sec * 1000000000 + now.tv_nsec;
}

long mix_all_clocks(void) {
    struct timeval now;
    gettimeofday(&now, 0);
    unsigned long mixed = now.tv_usec ^ time(0) ^ clock();
    for (int clock = CLOCK_REALTIME; clock <= CLOCK_BOOTTIME; clock++) mixed = mixed * 31 + read_clock(clock);
    return mixed;
}

long count_for(long ns) {
    long count = 0;
    for (long end = read_clock(CLOCK_MONOTONIC) + ns; read_clock(CLOCK_MONOTONIC) < end;) count++;
    return count;
}

// Returns whether the wait has lasted, by a counter that nothing records, and that ticks about once a nanosecond or more.
long waits_until_deadline(int clock, long ns) {
    long end = read_clock(clock) + ns;
    struct timespec deadline = {end / 1000000000, end % 1000000000};
    sem_t never;
    sem_init(&never, 0, 0);
    long began = __builtin_ia32_rdtsc();
    while (sem_clockwait(&never, clock, &deadline) && errno == EINTR) {}
    return __builtin_ia32_rdtsc() - began > ns / 2;
}

static void *draw_once(void *unused) { return (void *)draw(); }

long draw_in_thread(void) {
    pthread_t thread;
    void *drawn;
    pthread_create(&thread, 0, draw_once, 0), pthread_join(thread, &drawn);
    return (long)drawn;
}

static void *count_until_told(void *count) {
    while (!total) ++*(volatile long *)count;
    return 0;
}

// How far a thread has counted meanwhile. It makes no call that is not harmless.
int race(void) {
    pthread_t thread;
    volatile long count = total = 0;
    pthread_create(&thread, 0, count_until_told, (void *)&count);
    while (!count) usleep(1000);
    total = 1;
    pthread_join(thread, 0);
    return count;
}

enum { BY_ENTROPY, BY_CLOCK, BY_DEVICE };
enum { FOLDER, FILE_AFRESH, COMMAND };
static struct { char folder[512]; int source, kind; } order;

void prepare_change(const char *folder, int source, int kind) {
    snprintf(order.folder, sizeof order.folder, "%s", folder);
    order.source = source, order.kind = kind;
}

// Its name is one that nobody has been told.
void *change(void *unused) {
    char path[600], command[700];
    long number = order.source == BY_CLOCK ? read_clock(CLOCK_REALTIME) : order.source == BY_ENTROPY ? draw() : 0;
    if (order.source == BY_DEVICE) {
        long device = raw(SYS_open, (long)"/dev/urandom", O_RDONLY, 0);
        raw(SYS_read, device, (long)&number, sizeof number), close(device);
    }
    sprintf(path, "%s/%lx", order.folder, number), sprintf(command, "mkdir -p %s", path);
    if (order.kind == FOLDER) total = raw(SYS_mkdir, (long)path, 0700, 0) ? -1 : 1;
    if (order.kind == FILE_AFRESH) total = close(raw(SYS_open, (long)path, O_WRONLY | O_CREAT | O_TRUNC, 0600)) ? -1 : 1;
    if (order.kind == COMMAND) total = system(command) ? -1 : 1;
    return 0;
}

void change_in_thread(void) {
    pthread_t thread;
    pthread_create(&thread, 0, change, 0), pthread_join(thread, 0);
}

static void change_for_signal(int signal) { change(0); }

void change_in_handler(void) {
    signal(SIGALRM, change_for_signal);
    ualarm(20000, 0);
}

long outcome_of_change(void) { return total; }

static const char *folder_to_make;

static void *make_folder(void *is_done) {
    usleep(200000);
    mkdir(folder_to_make, 0700);
    *(volatile int *)is_done = 1;
    return 0;
}

void make_folder_in_thread(const char *path, int *is_done) {
    pthread_t thread;
    folder_to_make = path;
    pthread_create(&thread, 0, make_folder, is_done);
}

static volatile long race_count, is_race_over;

static void *count_until_over(void *unused) {
    while (!is_race_over) race_count++;
    return unused;
}

/* Nothing but the scheduler decides its result. */
long count_in_race(void) {
    pthread_t thread;
    race_count = is_race_over = 0;
    pthread_create(&thread, 0, count_until_over, 0);
    while (!race_count) {}
    for (volatile long spin = 0; spin < 3000000; spin++) {}
    is_race_over = 1;
    pthread_join(thread, 0);
    return race_count;
}
