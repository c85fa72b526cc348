# Bug K1700: fixed.
"""An actor asks for a pickle with every call, in a program that has a `working_dir`. No pickle could be made. After
its node's death it should come back from one."""

from tools.projects import *


@ray.remote(checkpoint="pickle_every_call")
class Counter:
    count, is_unpickled = 0, False

    def add(self):
        self.count += 1
        return self.count, self.is_unpickled

    def __upwell_save__(self):
        return self.count

    def __upwell_restore__(self, count):
        self.count, self.is_unpickled = count, True


def main():
    ray.init(up(), runtime_env={"working_dir": str(project({"notes.txt": ""}))})
    counter = Counter.remote()
    get([counter.add.remote() for _ in range(3)])
    kill(node_of("actors", "Counter"))
    return differs(outcome(lambda: get(counter.add.remote(), 90), 100), (4, not CONTROL))


run(main)
