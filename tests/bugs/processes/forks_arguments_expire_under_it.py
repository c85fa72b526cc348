# Bug C1708: fixed.
"""A driver gives a forked child a ref and a handle, and drops its own. The value expires, and the actor dies. The
child's copies should keep both."""

from tools.projects import *
import multiprocessing


@ray.remote
class Counter:
    def ping(self):
        return 1


def child(results, data, counter):
    first = outcome(lambda: get(counter.ping.remote()))
    time.sleep(4)
    results.put([first, outcome(lambda: get(counter.ping.remote())), outcome(lambda: len(get(data)))])


def main():
    start()
    context = multiprocessing.get_context("fork")
    results, arguments = context.Queue(), [ray.put(np.ones(1 << 20)), Counter.remote()]
    context.Process(target=child, args=(results, *arguments)).start()
    if not CONTROL:
        arguments.clear()
    return differs(results.get(timeout=150), [1, 1, 1 << 20])


run(main)
