# Bug S7012: fixed.
"""HANG, with no fault: a task's forked child stops for good at its first look at `os.environ`. One thread of the
task is in a native library that keeps calling `getenv`. The main thread forks children, which read one variable and
end. One in some hundreds never ends, so a `Pool` or a `join` would wait for ever. The library here does nothing
else, so a real one would meet this far less often. Right: every child ends, as in plain Python (the control).
"""

import ctypes

from tools.small_disks import *

SOURCE = r"""
#include <stdlib.h>

static volatile long is_over, steps;
void simulate(void) { while (!is_over) steps += !getenv("SIMULATOR_DEBUG"); }
void end(void) { is_over = 1; }
"""


def has_ended(child, seconds):
    end = time.time() + seconds
    while not (ended := os.waitpid(child, os.WNOHANG)[0]) and time.time() < end:
        time.sleep(0.002)
    return ended


def fork_beside_a_simulator():
    library = ctypes.CDLL(f"{SIDE}/simulator.so")
    simulator = threading.Thread(target=library.simulate)
    simulator.start()
    end, forks, stuck = time.time() + 90, 0, None
    while forks < 2000 and time.time() < end and not stuck:
        forks += 1
        if not (child := os.fork()):
            os.environ.get("OMP_NUM_THREADS")
            os._exit(0)
        if not has_ended(child, 20):
            stuck = open(f"/proc/{child}/wchan").read()
            os.kill(child, signal.SIGKILL)
    library.end()
    simulator.join()
    return forks, stuck


def main():
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-xc", "-", "-o", f"{SIDE}/simulator.so"], input=SOURCE, text=True, check=True
    )
    start()
    forks, stuck = fork_beside_a_simulator() if CONTROL else get(ray.remote(fork_beside_a_simulator).remote(), 180)
    print(f"child number {forks} was still in {stuck} after 20 s" if stuck else f"all {forks} children ended")
    return stuck is not None


run(main)
