# Bug C14: fixed.
"""As many tasks as cores each poll a subtask with `wait(timeout=0)`, and sleep in between. No fault. Such a wait
never lends out the core, so the subtasks never start. The tasks should finish, as they do with a timeout of 0.01."""

from tools.outcomes import *


@ray.remote
def part():
    time.sleep(0.1)
    return 1


@ray.remote
def supervise():
    time.sleep(1)
    ref = part.remote()
    while not ray.wait([ref], timeout=0.01 if CONTROL else 0)[0]:
        time.sleep(0.05)
    return ray.get(ref)


def main():
    ray.init(num_cpus=2)
    return differs(answer([supervise.remote(), supervise.remote()], 15), [1, 1])


run(main)
