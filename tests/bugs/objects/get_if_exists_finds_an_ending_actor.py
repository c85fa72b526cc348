# Bug G157: fixed.
"""`get_if_exists` gave a handle to an actor that was ending, since its last one had just been dropped."""

from tools.placement import *


@ray.remote(num_cpus=0)
class Cache:
    def read(self):
        return 1


def use():
    return get(Cache.options(name="cache", get_if_exists=True).remote().read.remote())


def main():
    start(3, 2)
    kept = Cache.options(name="cache").remote() if CONTROL else None  # noqa: F841
    errors = []
    for i in range(150):
        try:
            use()
        except ray.exceptions.ActorDiedError as error:
            errors.append(str(error))
        time.sleep(i % 10 / 1000)
    print(errors[:1])
    return differs(len(errors), 0)


run(main)
