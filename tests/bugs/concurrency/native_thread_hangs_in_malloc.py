# Bug B6401: fixed.
"""A library's thread frees much memory, as JAX's do when they compile. Its allocator then reads a setting of the
kernel's, with its lock held. Upwell's look at that call allocated, so the task hung with no failure at all.
Right: it returns."""

import ctypes

from harness import *

SOURCE = """
#include <pthread.h>
#include <stdlib.h>
#include <unistd.h>
static void *work(void *blocks) {
    usleep(500000);
    for (int i = 0; i < 100; i++) ((void **)blocks)[i] = malloc(100000);
    for (int i = 100; i--;) free(((void **)blocks)[i]);
    return 0;
}
int churn(void) {
    pthread_t thread;
    void *blocks[100];
    return pthread_create(&thread, 0, work, blocks) || pthread_join(thread, 0);
}
"""


@ray.remote
def churn(library):
    return 0 if CONTROL else ctypes.CDLL(library).churn()


def main():
    library = f"{new_scratch()}/churn.so"
    subprocess.run(["gcc", "-shared", "-fPIC", "-xc", "-o", library, "-"], input=SOURCE.encode(), check=True)
    start()
    done, _ = ray.wait([churn.remote(library)], timeout=30)
    return differs(get(done), [0])


run(main)
