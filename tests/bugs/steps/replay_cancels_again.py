# Bug C147: fixed.
"""A task cancels its child, which cleans up. The task's node dies, and its replay cancels again, which ends the
clean-up. The child should be interrupted once."""

from tools.outcomes import *


@ray.remote
class Log:
    def __init__(self):
        self.lines = []

    def add(self, line):
        self.lines.append(line)

    def read(self):
        return self.lines


@ray.remote
def child(log):
    try:
        log.add.remote("began")
        time.sleep(100)
    finally:
        log.add.remote("cleaning")
        time.sleep(6)
        log.add.remote("released")


@ray.remote
def parent(log, node):
    running = child.options(scheduling_strategy=on(node)).remote(log)
    while not ray.get(log.read.remote()):
        time.sleep(0.1)
    ray.cancel(running, recursive=False)
    ray.wait([running])


@ray.remote
def other():
    pass


def main():
    start(3, 2)
    here = ray.get_runtime_context().get_node_id()
    doomed = next(node["NodeID"] for node in ray.nodes() if node["NodeID"] != here)
    log = Log.options(scheduling_strategy=on(here)).remote()
    for _ in range(20):  # Its worker has run other tasks, as nearly all have.
        get(other.options(scheduling_strategy=on(doomed)).remote())
    done = parent.options(scheduling_strategy=on(doomed)).remote(log, here)
    until(lambda: "cleaning" in get(log.read.remote()))
    kill(doomed)
    get(done)
    time.sleep(1)
    return differs(get(log.read.remote()), ["began", "cleaning", "released"])


run(main)
