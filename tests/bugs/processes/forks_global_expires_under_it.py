# Bug C1708: fixed.
"""A driver forks, and drops a handle that is in a global. The actor ends before the child has used it. The child's copy
should keep it."""

from tools.projects import *
import multiprocessing

actors = []


@ray.remote
class Counter:
    def pid(self):
        return os.getpid()


def child(is_dropped, results):
    is_dropped.wait()
    results.put(outcome(lambda: get(actors[0].pid.remote())))


def main():
    start(1, 2, "--copies", 1)
    actors.append(Counter.remote())
    context, pid = multiprocessing.get_context("fork"), get(actors[0].pid.remote())
    context.Process(target=child, args=(is_dropped := context.Event(), results := context.Queue())).start()
    if not CONTROL:
        actors.clear()
        until(lambda: not psutil.pid_exists(pid), 60)
    is_dropped.set()
    return differs(results.get(timeout=150), pid)


run(main)
