# Bug C2: fixed.
"""A task leaves a value with a ref inside, or a generator, in its worker. The next task takes the ref out and drops
the rest, and then finds that the ref has expired. No fault. It should be able to read it."""

from tools.outcomes import *


@ray.remote(num_cpus=0)
def rows():
    yield from range(3)


def prefetch_here():
    ray.wait([(stream := rows.remote()).completed()])
    vars(os)["prefetched"] = stream, ray.put([ray.put(3)])
    return os.getpid()


@ray.remote
def consume(pid):
    assert os.getpid() == pid
    if CONTROL:
        prefetch_here()
    stream, batch = vars(os).pop("prefetched")
    refs = [*stream, *ray.get(batch)]
    del stream, batch
    time.sleep(1)
    return ray.get(refs)


def main():
    ray.init(num_cpus=1)
    return differs(answer(consume.remote(get(ray.remote(prefetch_here).remote()))), [0, 1, 2, 3])


run(main)
