# Bug G156: fixed.
"""A task defines two equal functions, each with its own captured object, and has another task submit them. A worker
gives them one object. They should have one each."""

from tools.placement import *


def make():
    counts = []

    @ray.remote
    def count():
        counts.append(1)
        return len(counts)

    return count


@ray.remote(num_cpus=0)
def submit(function):
    return get(function.remote())


@ray.remote(num_cpus=0)
def trials():
    return [get(make().remote() if CONTROL else submit.remote(make())) for _ in range(8)]


def main():
    ray.init(num_cpus=1)
    return differs(get(trials.remote()), [1] * 8)


run(main)
