# Bug F6: fixed.
"""A task's four threads take jobs from a counter, and each counts a job in its own column of a map. The node dies half
way. The threads shared out the jobs differently, and tens were counted twice. Right: each once."""

from tools.shared_folder import *
import itertools

N = 4000


@ray.remote
def count(path):
    counts, jobs = np.memmap(path, np.int64).reshape(-1, 4), itertools.count()

    def work(thread):
        while (job := next(jobs)) < N:
            sum(range(50_000))
            counts[job, thread] += 1

    threads = [threading.Thread(target=work, args=(n,)) for n in range(4)]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()


def main():
    _, doomed, _ = cluster()
    counts = np.memmap(path := f"{SHARED}/counts", np.int64, "w+", shape=(N, 4))
    done = on(doomed, count).remote(path)
    until(lambda: counts.sum() > N // 2)
    kill(doomed)
    if error := answer(done, 90):
        return differs(error, None)
    return differs(
        f"{(counts.sum(1) != 1).sum()} jobs not counted once, {counts.sum()} in all",
        f"0 jobs not counted once, {N} in all",
    )


run(main)
