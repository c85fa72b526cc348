# Bug F6: fixed.
"""A task's forked child waits for a flag in a small map, and then stores there. The node dies. The replay's child was
left with a private copy once its parent had gone back to the file, and waited for ever. Right: it counts once."""

import mmap
import multiprocessing

from tools.submitting import *


def count(memory):
    memory[0] += 1
    while not memory[64]:
        time.sleep(0.02)
    memory[128] += 1


@ray.remote(num_cpus=0)
def await_file(path):
    while not os.path.exists(path):
        time.sleep(0.05)


@ray.remote
def supervise(path):
    with open(path, "r+b") as file, mmap.mmap(file.fileno(), 0) as memory:
        (child := multiprocessing.get_context("fork").Process(target=count, args=[memory])).start()
        ray.get(await_file.remote(f"{path}.go"))
        memory[64] = 1
        child.join()


def main():
    start()
    (path := Path(DIR, "counters")).write_bytes(bytes(4096))
    done = supervise.remote(path)
    until(lambda: path.read_bytes()[0])
    kill(node_of("tasks", "supervise"))
    Path(f"{path}.go").touch()
    get(done, 90)
    return differs(list(path.read_bytes()[:192:64]), [1, 1, 1])


run(main)
