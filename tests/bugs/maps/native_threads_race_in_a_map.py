# Bug F6: fixed.
"""A task's four threads take jobs from a counter in C, and each counts a job in its own column of a map. The node dies
half way. Jobs were silently counted twice. Right: each is counted once, or the task raises."""

from tools.shared_folder import *

N = 20_000
SOURCE = """
static long next;
void work(long *counts, long thread, long jobs) {
    for (long job; (job = __atomic_fetch_add(&next, 1, __ATOMIC_SEQ_CST)) < jobs;) {
        for (volatile int spin = 0; spin < 200000; spin++);
        counts[4 * job + thread] += 1;
    }
}
"""


@ray.remote
def count(native, path):
    counts, work = np.memmap(path, np.int64), ctypes.CDLL(native).work
    work.argtypes = ctypes.c_void_p, ctypes.c_long, ctypes.c_long
    threads = [threading.Thread(target=work, args=(counts.ctypes.data, n, N)) for n in range(4)]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()


def main():
    _, doomed, _ = cluster()
    counts = np.memmap(path := f"{SHARED}/counts", np.int64, "w+", shape=(N, 4))
    done = on(doomed, count).remote(library(SOURCE), path)
    until(lambda: counts.sum() > N // 2)
    kill(doomed)
    if (error := answer(done, 120)) == "NondeterminismError":
        return print(error)
    return differs((error, int((counts.sum(1) != 1).sum())), (None, 0))


run(main)
