# Bug C14: fixed.
# It needs spare cores.
"""As many tasks as cores each fetch their subtasks through a ThreadPoolExecutor. No fault. A `get` in a thread does
not lend out the task's core, so no subtask ever runs. "A task gives up its CPU while it waits"."""

from tools.outcomes import *

from concurrent.futures import ThreadPoolExecutor


@ray.remote
def part(x):
    time.sleep(0.1)
    return x


@ray.remote
def total():
    time.sleep(1)
    with ThreadPoolExecutor(2) as pool:
        return sum((map if CONTROL else pool.map)(lambda x: ray.get(part.remote(x)), range(4)))


def main():
    ray.init(num_cpus=2)
    return differs(answer([total.remote(), total.remote()], 15), [6, 6])


run(main)
