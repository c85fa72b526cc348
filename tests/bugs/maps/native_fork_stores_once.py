# Bug F6: fixed.
"""Native code forks, which runs none of Python's hooks. The child adds to a map that it has inherited, and the worker
dies. The recovery's child added again. Right: the count is one, though a call that can have no snapshots may raise."""

import ctypes

from harness import *
from tools.large_maps import *
from tools.pauses import *

SOURCE = """
#include <pthread.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

static void add(volatile long *grid, int child) {
    if (child == 0) {
        grid[0] += 1;
        while (!grid[LAST]) usleep(10000);
        _exit(0);
    }
    waitpid(child, 0, 0);
}

void *by_library(void *grid) { add(grid, fork()); return 0; }
void by_system_call(void *grid) { add(grid, syscall(SYS_fork)); }

void by_thread(void *grid) {
    pthread_t thread;
    pthread_create(&thread, 0, by_library, grid);
    pthread_join(thread, 0);
}
"""


def add(library, way, path):
    grid = np.memmap(path, np.int64, "r+")
    getattr(ctypes.CDLL(library), way)(ctypes.c_void_p(grid.ctypes.data))


@ray.remote
class Saver:
    def __upwell_save__(self):
        return None

    def __upwell_restore__(self, _):
        pass

    def add(self, *args):
        add(*args)


def main():
    start()
    library = str(maps := folder("maps")) + "/forks.so"
    command = ["gcc", "-shared", "-fPIC", "-pthread", f"-DLAST={WORDS - 1}", "-x", "c", "-", "-o", library]
    subprocess.run(command, input=SOURCE, text=True, check=True)
    runners, found = {"task": ray.remote(add), "saver": Saver.remote().add}, {}
    cases = [("task", it) for it in ("by_library", "by_thread", "by_system_call")]
    for runner, way in [*cases, ("saver", "by_library"), ("saver", "by_thread")]:
        grid = new_grid(path := maps / f"{runner}-{way}")
        result = runners[runner].remote(library, way, path)
        strike(grid, lambda it: it[0])
        print(runner, way, said := outcome(result))
        is_told = said is None or (runner == "saver" and said.startswith("NondeterminismError"))
        found[runner, way] = is_told and int(grid[0])
    return differs("counts", list(found.values()), [1] * len(found))


run(main)
