# Bug R272: fixed.
"""A plain actor's call has given items, or made a call, and is cancelled. Its node dies before it ends. The actor went
on as if it had never begun."""

from tools.placement import *


@ray.remote(num_cpus=0)
class Counter:
    count = 0

    def add(self, step):
        self.count += step
        return self.count

    def items(self, go):
        for _ in range(3):
            yield self.add(1)
        until(lambda: os.path.exists(go))
        while True:
            yield self.add(0)

    def give(self, other, go):
        ray.get(other.add.remote(1))
        until(lambda: os.path.exists(go))
        self.add(-1)


def main():
    start(3, 2)
    node, go = another_node(), DIR + "/go"
    source, giver, taker = (Counter.options(scheduling_strategy=on(it)).remote() for it in (node, node, here()))
    stream, gift = source.items.remote(go), giver.give.remote(taker, go)
    assert get([next(stream) for _ in range(3)]) == [1, 2, 3]
    assert until(lambda: get(taker.add.remote(0)))
    ray.cancel(stream)
    ray.cancel(gift, recursive=False)
    time.sleep(0.5)  # For the actors' node to hear of it.
    kill(node)
    Path(go).touch()
    return differs(
        (answer([it.add.remote(0) for it in (source, giver)]), answer(gift)),
        ([3, -1], "RayTaskError(TaskCancelledError)"),
    )


run(main)
