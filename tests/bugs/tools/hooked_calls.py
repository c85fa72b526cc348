"""A library that makes each kind of call that has a hook, from each place where ordinary code may not run."""

import ctypes
from concurrent.futures import ThreadPoolExecutor

from harness import *

SOURCE = r"""
#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <sched.h>
#include <signal.h>
#include <stdlib.h>
#include <sys/random.h>
#include <sys/stat.h>
#include <sys/sysinfo.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

static _Atomic int rounds, is_over;

static void look(void) {
    struct timespec now;
    struct sysinfo info;
    cpu_set_t cores;
    char bytes[8];
    pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
    getenv("SIMULATOR_DEBUG"), getpid(), getppid(), gettid(), sched_getcpu(), sysinfo(&info);
    sched_getaffinity(0, sizeof cores, &cores), sysconf(_SC_PHYS_PAGES);
    clock_gettime(CLOCK_MONOTONIC, &now), clock_gettime(CLOCK_MONOTONIC, &now), getrandom(bytes, sizeof bytes, 0);
    pthread_mutex_lock(&mutex), pthread_mutex_unlock(&mutex);
    int file = open(FOLDER "/input", O_RDONLY);
    read(file, bytes, sizeof bytes), close(file);
}

static void call_all(void) {
    look();
    int file = open(FOLDER "/log", O_WRONLY | O_APPEND | O_CREAT, 0600);
    rounds += write(file, ".", 1), close(dup(file)), close(file);
    mkdir(FOLDER "/scratch", 0700), rmdir(FOLDER "/scratch");
}

static pthread_key_t key;
static void clean_up(void *unused) { call_all(); }
static void *set_key(void *unused) { look(); pthread_setspecific(key, &key); return 0; }
int as_a_thread_ends(void) {
    pthread_t thread;
    rounds = 0, pthread_key_create(&key, clean_up);
    pthread_create(&thread, 0, set_key, 0), pthread_join(thread, 0);
    set_key(0);
    return rounds;
}

static void handle(int number) { call_all(); }
static void *interrupt(void *victim) {
    for (int sent = 0; sent < 5; sent++) {
        pthread_kill(*(pthread_t *)victim, SIGUSR2);
        while (rounds <= sent) usleep(200);
    }
    is_over = 1;
    return 0;
}
int in_a_handler(void) {
    pthread_t thread, victim = pthread_self();
    rounds = is_over = 0, signal(SIGUSR2, handle);
    pthread_create(&thread, 0, interrupt, &victim);
    while (!is_over) look();
    pthread_join(thread, 0);
    return rounds;
}

static void *keep_looking(void *unused) { while (!is_over) look(); return 0; }
int in_a_fork(void) {
    pthread_t thread;
    int ended = 0, status;
    is_over = 0, pthread_create(&thread, 0, keep_looking, 0);
    for (int forks = 0; forks < 40; forks++) {
        pid_t child = fork();
        if (!child) alarm(60), forks % 10 ? look() : call_all(), _exit(0);
        ended += waitpid(child, &status, 0) == child && status == 0;
    }
    is_over = 1, pthread_join(thread, 0);
    return ended;
}

/* An allocator that holds its lock while it calls the C library would never return from a call to itself. */
extern void *__libc_malloc(size_t), *__libc_calloc(size_t, size_t), *__libc_realloc(void *, size_t);
static __thread __attribute__((tls_model("initial-exec"))) volatile int is_due, is_inside, reentries;
static void enter(void) {
    reentries += is_inside;
    if (is_due) is_due = 0, is_inside = 1, look(), is_inside = 0;
}
void *malloc(size_t size) { enter(); return __libc_malloc(size); }
void *calloc(size_t count, size_t size) { enter(); return __libc_calloc(count, size); }
void *realloc(void *block, size_t size) { enter(); return __libc_realloc(block, size); }
int inside_malloc(void) { is_due = 1; free(malloc(1)); return reentries + is_due; }
static void *allocate(void *unused) { return (void *)(long)inside_malloc(); }
int inside_a_new_threads_malloc(void) {
    pthread_t thread;
    void *count;
    pthread_create(&thread, 0, allocate, 0), pthread_join(thread, &count);
    return (long)count;
}
"""


def call(place):
    with ThreadPoolExecutor(1) as pool:
        return pool.submit(getattr(ctypes.CDLL(os.environ["LD_PRELOAD"]), place)).result()


class Simulator:
    def call(self, place):
        return call(place)


def outcome(ref):
    try:
        return get(ref, 100)
    except ray.exceptions.RayError as error:
        return type(error).__name__


def any_differs(expected):
    """`expected` has what each of its functions must return, in a task and in an actor's own thread."""
    if CONTROL and "LD_PRELOAD" in os.environ:
        return differs({place: call(place) for place in expected}, expected)
    folder = new_scratch()
    Path(folder, "input").write_text("weights")
    compiler = ["cc", "-shared", "-fPIC", "-fno-builtin", "-w", f'-DFOLDER="{folder}"', "-xc", "-", "-o"]
    subprocess.run([*compiler, f"{folder}/simulator.so"], input=SOURCE, text=True, check=True)
    os.environ["LD_PRELOAD"] = f"{folder}/simulator.so"
    if CONTROL:
        os.execv(sys.executable, [sys.executable, *sys.argv])
    start()
    in_tasks = {place: outcome(ray.remote(call).remote(place)) for place in expected}
    in_actors = {place: outcome(ray.remote(Simulator).remote().call.remote(place)) for place in expected}
    return differs([in_tasks, in_actors], [expected] * 2)
