# Bug G3: fixed.
"""Two programs share a counter of IDs through `get_if_exists`. The machine of the first freezes for 16 s. The second
is silently given a new counter, and the same IDs are handed out again. Both should keep the one actor."""

from tools.placement import *

FIRST = """
    import sys
    import upwell as ray

    @ray.remote
    class Ids:
        last = 0

        def take(self):
            self.last += 1
            return self.last

    ray.init(address=sys.argv[1], namespace="shop")
    ids = Ids.options(name="ids", get_if_exists=True).remote()
    print(ray.get_runtime_context().get_node_id(), ray.get(ids.take.remote()), flush=True)
    input()
    print(ray.get(ids.take.remote()), flush=True)
    input()
"""


@ray.remote
class Ids:
    last = 0

    def take(self):
        self.last += 1
        return self.last


def take():
    return outcome(lambda: ray.get(Ids.options(name="ids", get_if_exists=True).remote().take.remote()), 30)


def main():
    address = up(4)
    first = driver(FIRST, address)
    node, taken = first.stdout.readline().split()
    ray.init(address=address, namespace="shop")
    taken = [int(taken), take()]
    with paused(node, first.pid):
        time.sleep(16)
        taken.append(take())
    print(file=first.stdin, flush=True)
    taken.append(outcome(lambda: int(first.stdout.readline()), 30))
    return differs(taken, [1, 2, 3, 4])


run(main)
