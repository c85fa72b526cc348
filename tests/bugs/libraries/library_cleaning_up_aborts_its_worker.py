# Bug S7009: fixed.
"""CRASH, with no fault: a worker aborts if a native library opens a file as one of its threads ends. The library
keeps totals for each thread, and appends them to its log in the destructor of a pthread key. A task uses it from a
thread pool. The worker aborts with "cannot access a Thread Local Storage value during or after destruction", at
every retry, and the task fails. Right: it returns, as in plain Python (the control). `getenv`,
`sysconf(_SC_NPROCESSORS_ONLN)` and opening a file to read do the same there, and the first two kill an actor too.
"""

import ctypes
from concurrent.futures import ThreadPoolExecutor

from tools.small_disks import *

SOURCE = r"""
#include <pthread.h>
#include <stdio.h>

static pthread_key_t key;
static void write_out(void *path) { FILE *log = fopen(path, "a"); fputs("a thread's totals\n", log); fclose(log); }
__attribute__((constructor)) static void begin(void) { pthread_key_create(&key, write_out); }
int step(int number) { pthread_setspecific(key, PATH); return 2 * number; }
"""


def simulate():
    library = ctypes.CDLL(f"{SIDE}/simulator.so")
    with ThreadPoolExecutor(2) as pool:
        total = sum(pool.map(library.step, range(10)))
    time.sleep(0.5)
    return total


def main():
    subprocess.run(
        ["cc", "-shared", "-fPIC", f'-DPATH="{SIDE}/totals"', "-xc", "-", "-o", f"{SIDE}/simulator.so"],
        input=SOURCE,
        text=True,
        check=True,
    )
    os.environ["RUST_BACKTRACE"] = "0"
    start()
    got = simulate() if CONTROL else attempt(lambda: ray.get(ray.remote(simulate).remote()), 60)
    time.sleep(1)
    print(f"got {got!r}, expected 90")
    return got != 90


run(main)
