# Bug R152: fixed.
"""An actor that had answered with its node's labels, or with `gcs_address`, died with that node."""

from tools.placement import *


@ray.remote(num_cpus=0)
class Worker:
    steps = 0

    def step(self, question=None):
        self.steps += 1
        return self.steps, not question or question(ray.get_runtime_context())


def main():
    start(3, 2)
    node, questions = another_node(), [lambda it: it.get_node_labels(), lambda it: it.gcs_address]
    workers = [Worker.options(scheduling_strategy=on(node)).remote() for _ in questions]
    get([worker.step.remote(question) for worker, question in zip(workers, questions)])
    kill(node)
    return differs([answer(worker.step.remote(), 40) for worker in workers], [(2, True)] * 2)


run(main)
