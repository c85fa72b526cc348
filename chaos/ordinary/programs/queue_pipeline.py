"""Two producers and two consumers meet at a bounded util.Queue, and the consumers poll it with a timeout."""

import time
import uuid

import upwell as ray
from chaos.ordinary.cluster import node_of, worker_of
from chaos.ordinary.ledger import Ledger
from chaos.ordinary.trial import run, same
from upwell.util.queue import Empty, Queue


@ray.remote
def produce(queue):
    made = []
    for _ in range(120):
        time.sleep(0.1)
        made.append(uuid.uuid4().hex)
        queue.put(made[-1])
    queue.put(None)
    return made


@ray.remote
def consume(queue, sink):
    taken = []
    while True:
        try:
            item = queue.get(timeout=0.04)
        except Empty:
            continue
        if item is None:
            return taken
        taken.append(item)
        ray.get(sink.add.remote((item, queue.qsize())))


def main(trial):
    queue, sink = Queue(maxsize=4), Ledger.remote()
    work = [produce.remote(queue), produce.remote(queue), consume.remote(queue, sink), consume.remote(queue, sink)]
    lists = trial.finish(work, sink.size, node_of("Queue"), worker_of("consume"))
    made = sorted(lists[0] + lists[1])
    same("items taken", sorted(lists[2] + lists[3]), made)
    same("items stored", sorted(item for item, _ in trial.get(sink.read.remote())), made)


if __name__ == "__main__":
    run(main)
