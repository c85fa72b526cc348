# Bug F121: fixed.
"""A task's forked child keeps storing to a map. Its machine freezes, the task ends elsewhere, and the script stores a
later value. Once the machine had thawed, the old child stored over that. Right: the later value stays."""

from tools.shared_folder import *
import multiprocessing


def keep_storing(path):
    stage = np.memmap(path)
    while not stage[-1]:
        for _ in range(1000):
            stage[0] = 1


@ray.remote
def work(path):
    child = multiprocessing.get_context("fork").Process(target=keep_storing, args=(path,))
    child.start(), child.join()


def main():
    _, doomed, _ = cluster()
    stage = np.memmap(path := f"{SHARED}/stage", mode="w+", shape=8192)
    done = on(doomed, work).remote(path)
    until(lambda: stage[0])
    send(frozen := processes_of(doomed)[::-1], signal.SIGSTOP)
    time.sleep(0.2)
    stage[-1] = 1
    get(done, 100)
    stage[0] = 2
    send(frozen, signal.SIGCONT)
    time.sleep(2)
    return differs(int(stage[0]), 2)


run(main)
