# Bug G331: fixed.
"""A plain actor that had used an `Executor` outside `with` took turns, and was no longer saved after native entropy.
It died in its replay."""

from tools.placement import *

import ctypes

from upwell.util.executor import Executor


def by_libc():
    ctypes.CDLL(None).getrandom(buffer := ctypes.create_string_buffer(8), 8, 0)
    return buffer.raw


@ray.remote(num_cpus=0)
class User:
    count = 0

    def keep(self):
        self.pool = Executor(2)
        return self.pool.submit(abs, -1).result()

    def shut(self):
        pool = Executor(2)
        pool.submit(abs, -1).result()
        pool.shutdown()

    def within(self):
        with Executor(2) as pool:
            return pool.submit(abs, -1).result()

    def draw(self, how):
        self.count += 1
        return how()

    def read(self):
        return self.count


def main():
    start(3, 2)
    there, users = on(node := another_node()), {}
    for way in "keep", "shut", "within":
        user = users[way] = User.options(scheduling_strategy=there).remote()
        get([getattr(user, way).remote(), user.draw.remote(by_libc), user.draw.remote(by_libc)])
    kill(node)
    return differs({key: answer(it.read.remote(), 40) for key, it in users.items()}, dict.fromkeys(users, 2))


run(main)
