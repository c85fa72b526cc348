# Bug R804: fixed.
"""A task's daemon threads wait for refs, and it tells an actor the order in which those came. Its node dies, and it
raises NondeterminismError. Right: it returns the order that the actor has."""

from tools.shared_folder import *
import queue


@ray.remote(num_cpus=0)
def rollout(n):
    time.sleep(2 - 0.1 * n)
    return n


@ray.remote
def gather(ledger, node):
    order = []
    refs = [
        rollout.options(scheduling_strategy=NodeAffinitySchedulingStrategy(node, soft=True)).remote(n)
        for n in range(10)
    ]
    waiting = queue.SimpleQueue()

    def wait():
        while True:
            order.append(ray.get(waiting.get()))

    for ref in refs:
        waiting.put(ref)
        threading.Thread(target=wait, daemon=True).start()
    while len(order) < len(refs):
        time.sleep(0.1)
    ray.get(ledger.add.remote(order))
    time.sleep(2)
    return order


def main():
    here, doomed, _ = cluster()
    ledger = on(here, Ledger).remote()
    done = on(doomed, gather).remote(ledger, here)
    until(lambda: get(ledger.read.remote()))
    kill(doomed)
    return differs([answer(done)], get(ledger.read.remote()))


run(main)
