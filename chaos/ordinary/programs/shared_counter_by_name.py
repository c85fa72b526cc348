"""Tasks find a step counter by name, making it if it is absent, and pass their stamped steps through a queue."""

import itertools
import time

import upwell as ray
from chaos.ordinary.cluster import node_of
from chaos.ordinary.ledger import Ledger
from chaos.ordinary.trial import run, same
from upwell.util.queue import Queue


@ray.remote(num_cpus=0)
class Steps:
    def __init__(self):
        self.count = 0

    def advance(self):
        self.count += 1
        return self.count


@ray.remote
def explore(outbox):
    steps, sent = Steps.options(name="steps", get_if_exists=True, lifetime="detached").remote(), []
    for _ in range(100):
        sent.append((ray.get(steps.advance.remote()), time.time_ns(), ray.get_runtime_context().get_task_id()))
        outbox.put(sent[-1])
        time.sleep(0.1)
    return sent


@ray.remote
def store(outbox, ledger):
    for _ in range(300):
        ray.get(ledger.add.remote(outbox.get()))


def main(trial):
    outbox, ledger = Queue(), Ledger.remote()
    refs = [store.remote(outbox, ledger), *(explore.remote(outbox) for _ in range(3))]
    _, *sent = trial.finish(refs, ledger.size, node_of("explore"), gap=40)
    stored = sorted(trial.get(ledger.read.remote()))
    same("entries", stored, sorted(itertools.chain(*sent)))
    same("steps", [entry[0] for entry in stored], range(1, 301))


if __name__ == "__main__":
    run(main)
