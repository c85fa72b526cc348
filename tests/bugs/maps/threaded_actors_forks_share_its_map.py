# Bug F6: fixed.
"""Each call of a threaded actor forks a child that counts in a small map, and the machine dies under one. It counted
again. Right: once, and a fork that has lived since the first call reads what the others have stored."""

import mmap
import multiprocessing
import threading

from tools.moves import *

FORK = multiprocessing.get_context("fork")


def add(memory):
    memory[0] += 1
    time.sleep(0.5)
    os._exit(0)


def serve(memory, pipe):
    while pipe.recv():
        pipe.send(memory[0])


@ray.remote(max_concurrency=2)
class Counter:
    def __init__(self, path):
        self.lock, self.pipe = threading.Lock(), None
        with open(path, "r+b") as file:
            self.memory = mmap.mmap(file.fileno(), 0)

    def start_reader(self):
        self.pipe, other = FORK.Pipe()
        FORK.Process(target=serve, args=[self.memory, other], daemon=True).start()

    def add(self):
        with self.lock:
            (child := FORK.Process(target=add, args=[self.memory])).start()
            child.join()

    def read(self):
        return (self.pipe.send(True) or self.pipe.recv()) if self.pipe else self.memory[0]


def main():
    machines()
    for path in (paths := [Path(SHARED, it) for it in ("alone", "read")]):
        path.write_bytes(bytes(4096))
    counters = [Counter.options(**on(2)).remote(it) for it in paths]
    get(counters[1].start_reader.remote(), 100)
    calls = [it.add.remote() for it in counters * 3]
    until(lambda: all(it.read_bytes()[0] >= 2 for it in paths))
    kill_machine(2)
    get(calls, 100)
    get([it.add.remote() for it in counters], 100)
    return differs([outcome(it.read.remote()) for it in counters] + [it.read_bytes()[0] for it in paths], [4] * 4)


run(main)
