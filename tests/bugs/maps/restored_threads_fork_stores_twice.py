# Bug F2655: fixed.
"""A task's thread draws natively, forks a child that adds one to a small inherited map, and makes a call. The node dies
just after a store, and the task goes on from the snapshot ahead of that fork. The store was made twice. Right: 4."""

import mmap
import multiprocessing
from concurrent.futures import ThreadPoolExecutor

from tools.shared_folder import *


def add(memory):
    memory[0] += 1
    time.sleep(0.3)
    os._exit(0)


@ray.remote
def count(path, ledger):
    def lane():
        for number in range(4):
            ctypes.CDLL(None).getrandom(ctypes.create_string_buffer(8), 8, 0)
            (child := multiprocessing.get_context("fork").Process(target=add, args=[memory])).start()
            child.join()
            ray.get(ledger.add.remote(number))

    with open(path, "r+b") as file:
        memory = mmap.mmap(file.fileno(), 0)
    with ThreadPoolExecutor(1) as pool:
        pool.submit(lane).result()


def main():
    here, _, doomed = cluster()
    (path := Path(SHARED, "counter")).write_bytes(bytes(4096))
    done = on(doomed, count).remote(str(path), on(here, Ledger).remote())
    until(lambda: path.read_bytes()[0] >= 3)
    kill(doomed)
    get(done, 60)
    return differs(path.read_bytes()[0], 4)


run(main)
