# Bug F123: fixed.
"""A training method logs each step to TensorBoard, and its node dies half way. The steps before the death were then in
the folder twice, in two event files, so the curve ran back on itself. Right: each is there once, in one file. So it is
for an async actor, for one that logs a point in each call, and for a task."""

from harness import *
from tools.pauses import *

from tensorboard.backend.event_processing.event_file_loader import LegacyEventFileLoader

STEPS = 60


class Learner:
    def __init__(self, path):
        from tensorboard.summary import Writer

        self.board = Writer(str(path))

    def step(self, number):
        self.board.add_scalar("loss", 0.5, number)
        time.sleep(0.05)

    def train(self, steps=STEPS):
        for number in range(steps):
            self.step(number)
        self.board.close()


class AsyncLearner(Learner):
    async def learn(self):
        self.train()


def steps_in(path):
    events = (event for file in sorted(path.glob("*tfevents*")) for event in LegacyEventFileLoader(str(file)).Load())
    return [event.step for event in events if event.summary.value]


def in_calls(learner):
    for number in range(STEPS):
        learner.step.remote(number)
    return learner.train.remote(0)


WAYS = {
    "method": lambda there, path: there(Learner).remote(path).train.remote(),
    "calls": lambda there, path: in_calls(there(Learner).remote(path)),
    "async": lambda there, path: there(AsyncLearner).remote(path).learn.remote(),
    "task": lambda there, path: there(lambda: Learner(path).train()).remote(),
}


def main():
    import harness

    start(len(WAYS) + 1)
    nodes = [node for node in harness._pids if node != ray.get_runtime_context().get_node_id()]
    found = {}
    for (name, begin), node in zip(WAYS.items(), nodes, strict=False):
        near = ray.util.scheduling_strategies.NodeAffinitySchedulingStrategy(node, soft=True)
        done = begin(lambda it, near=near: ray.remote(scheduling_strategy=near)(it), path := folder(name))
        assert until(lambda path=path: len(steps_in(path)) >= STEPS // 2)
        for process in psutil.Process(harness._pids[node]).children(recursive=True) if name != "method" else ():
            if not CONTROL and not process.children():
                process.kill()
        if name == "method":
            kill(node)
        found[name] = outcome(done) or steps_in(path), len(list(path.glob("*tfevents*")))
    return differs("wrong", {name: it for name, it in found.items() if it != (list(range(STEPS)), 1)}, {})


run(main)
