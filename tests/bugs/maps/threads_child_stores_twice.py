# Bug F6: fixed.
"""Two threads of a task take turns to fork a child that adds one to a small inherited map. The node dies.
A store was made twice. Right: 12."""

import mmap
import multiprocessing
from concurrent.futures import ThreadPoolExecutor

from tools.shared_folder import *


class Clerk:
    def __init__(self, path):
        self.lock = threading.Lock()
        with open(path, "r+b") as file:
            self.memory = mmap.mmap(file.fileno(), 0)

    def add(self):
        self.memory[0] += 1
        time.sleep(0.3)

    def count(self, _):
        with self.lock:
            (child := multiprocessing.get_context("fork").Process(target=self.add)).start()
            child.join()


@ray.remote
def count(path):
    with ThreadPoolExecutor(2) as pool:
        list(pool.map(Clerk(path).count, range(12)))


def main():
    _, _, doomed = cluster()
    (path := Path(SHARED, "counter")).write_bytes(bytes(4096))
    refs = on(doomed, count).remote(str(path))
    until(lambda: path.read_bytes()[0] >= 8)
    kill(doomed)
    get(refs, 60)
    return differs(path.read_bytes()[0], 12)


run(main)
