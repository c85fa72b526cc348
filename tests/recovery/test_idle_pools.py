"""A native library's threads bring output snapshots for as long as they run, and again whenever they wake."""

import ctypes
import subprocess
import threading

import pytest

import upwell
from recovery.test_escapes import Chain, assert_whole, trace  # noqa: F401
from upwell import get, remote

SOURCE = r"""
#include <pthread.h>
#include <semaphore.h>
#include <time.h>

static sem_t asked, answered;
static long answer;
static void *serve(void *unused) {
    for (struct timespec now; !sem_wait(&asked); sem_post(&answered))
        clock_gettime(CLOCK_REALTIME, &now), answer = now.tv_nsec;
    return 0;
}
long ask(void) {
    static pthread_t thread;
    if (!thread) sem_init(&asked, 0, 0), sem_init(&answered, 0, 0), pthread_create(&thread, 0, serve, 0);
    sem_post(&asked), sem_wait(&answered);
    return answer;
}
"""


class Simulator(Chain):
    def __init__(self, path, has_thread):
        self.library = ctypes.CDLL(path)
        if has_thread:
            threading.Thread(target=threading.Event().wait, daemon=True).start()

    def step(self, uses_pool):
        return self.link(uses_pool and self.library.ask())


@pytest.mark.parametrize("has_thread", [False, True], ids=["plain", "with turns"])
def test_an_actor_is_right_as_its_pool_goes_idle_and_wakes(trace, tmp_path, has_thread):  # noqa: F811
    path = str(tmp_path / "pool.so")
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", path], input=SOURCE, text=True, check=True)
    actor, rows = remote(num_cpus=0)(Simulator).remote(path, has_thread), []
    for kills_at_once in False, True, False:
        ends = trace().count("Output snapshots end")
        rows += [get(actor.step.remote(it)) for it in (False, True, False)]
        while not kills_at_once and trace().count("Output snapshots end") == ends:
            rows.append(get(actor.step.remote(False)))
        rows.append(get(actor.step.remote(False)))
        upwell.kill(actor, no_restart=False)
    assert_whole([*rows, get(actor.step.remote(True))])
