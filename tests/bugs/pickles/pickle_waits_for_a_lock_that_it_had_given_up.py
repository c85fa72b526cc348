# Bug K7725: fixed.
"""HANG. One ordinary fault: a node dies. A pickled actor holds a file's lock at its last pickle, and gives it up in
a later call. Another process then takes it, and keeps it. The actor's restore waits for that lock for ever, though
the actor no longer had it. Right: it answers. The control kills nothing.
"""

import fcntl

from harness import *


@ray.remote(checkpoint="pickle")
class Writer:
    def __init__(self, path):
        self.guard = open(path, "w")
        fcntl.flock(self.guard, fcntl.LOCK_EX)

    def work(self):
        time.sleep(0.3)

    def hand_over(self):
        self.guard.close()


def main():
    start(4)
    writer = Writer.remote(path := f"{DIR}/run.lock")
    assert until(lambda: get(writer.work.remote()) or '"pickle"' in cli("list", "actors", "--json"), 60)
    node = node_of("actors", "Writer")
    get(writer.hand_over.remote())
    fcntl.flock(guard := open(path, "a"), fcntl.LOCK_EX)
    kill(node)
    ready, _ = ray.wait([ref := writer.work.remote()], timeout=40)
    if not ready:
        print(cli("list", "actors"))
        guard.close()
        print("once the lock is let go:", get(ref))
    return differs(len(ready), 1)


run(main)
