# Bug R3: fixed.
"""A task asks for its PID once, and has a command look at that process at each step. Its re-run is given the old PID,
which the command does not find, so the task fails."""

from tools.tallies import *


@ray.remote(num_cpus=0)
class Sink:
    def __init__(self):
        self.items = []

    def add(self, item):
        self.items.append(item)

    def all(self):
        return self.items


@ray.remote
def watch(sink):
    pid = os.getpid()
    for _ in range(60):
        ray.get(sink.add.remote(subprocess.check_output(["cat", f"/proc/{pid}/statm"])))
        subprocess.run(["taskset", "-p", str(pid)], check=True, capture_output=True)
        time.sleep(0.04)
    return "done"


def main():
    start()
    ref = watch.remote(sink := Sink.remote())
    node = node_of("tasks", "watch")
    wait_until(lambda: len(get(sink.all.remote())) >= 30)
    kill(node)
    return differs(answer(ref), "done")


run(main)
