# Bug R2003: fixed.
"""With no fault, an actor's forked child dies of SIGTRAP (B3, B5). It runs the user's C library, whose worker thread
blocks signals, as is usual, and times itself by `rdtsc`. R1406 has put a breakpoint there. The fork inherits it, but
has no interception to keep SIGTRAP unblocked. The control's thread blocks nothing."""

from tools.shared_folder import *

SOURCE = r"""
#include <pthread.h>
#include <signal.h>
#include <x86intrin.h>
static volatile unsigned long long spent;
int version(void) { return 1; }
static void *work(void *n) {
    sigset_t all; FILL(&all); pthread_sigmask(SIG_BLOCK, &all, 0);
    unsigned long long began = __rdtsc();
    long sum = 0;
    for (long i = 0; i < (long)n; i++) sum += i;
    spent += __rdtsc() - began;
    return (void *)sum;
}
int solve(int n) { pthread_t t; void *sum; pthread_create(&t, 0, work, (void *)(long)n);
    pthread_join(t, &sum); return (long)sum; }
"""
SOLVER = f"""
import ctypes
native = ctypes.CDLL("{SHARED}/native.so")
def solve(n): return native.solve(n)
"""


@ray.remote
class Planner:
    def version(self):
        import solver

        return solver.native.version()

    def plan(self):
        from concurrent.futures import ProcessPoolExecutor
        from multiprocessing import get_context

        import solver

        with ProcessPoolExecutor(2, get_context("fork")) as pool:
            return list(pool.map(solver.solve, [10, 100]))


def main():
    cluster(solver=SOLVER)
    library(SOURCE.replace("FILL", "sigemptyset" if CONTROL else "sigfillset"))
    actor = Planner.remote()
    get(actor.version.remote())
    return differs(answer(actor.plan.remote()), [45, 4950])


run(main)
