# Bug R804: open, now and then.
# Symptom: "got ['NondeterminismError']"
"""A task's threads each wait for a ref and release a lock, and also note the order in which they woke. It tells an
actor that order, and its node dies. It should return the order that the actor has."""

from tools.shared_folder import *
import queue


@ray.remote
def gather(ledger):
    order, work, locks = [], queue.SimpleQueue(), [threading.Lock() for _ in range(4)]

    def wait():
        while True:
            ref, lock = work.get()
            order.append(ray.get(ref))
            lock.release()

    for n, lock in enumerate(locks):
        lock.acquire()
        work.put((ray.remote(num_cpus=0)(lambda n: time.sleep(2 - n / 2) or n).remote(n), lock))
        threading.Thread(target=wait, daemon=True).start()
    while len(order) < len(locks):
        time.sleep(0.1)
    ray.get(ledger.add.remote(order))
    time.sleep(2)
    return order


def main():
    here, doomed, _ = cluster()
    done = on(doomed, gather).remote(ledger := on(here, Ledger).remote())
    told = until(lambda: get(ledger.read.remote()))
    kill(doomed)
    return differs([answer(done)], told)


run(main)
