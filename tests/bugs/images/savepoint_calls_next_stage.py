# Bug K6: fixed.
"""A method calls `self.stage()`, which first points `self.stage` at the next stage and then loops with
`savepoint()`. Recovery evaluates the calling line again, and so leaves the first stage half done. Both should run in
full."""

from harness import *
from tools.checkpoints import *


@ray.remote
class Pipeline:
    def __init__(self):
        self.stage, self.done = self.warm_up, []

    def warm_up(self):
        self.stage, step = self.train, 0
        while step < 160:
            ray.savepoint()
            time.sleep(0.05)
            step += 1
        self.done.append("warm_up")

    def train(self):
        self.stage = None
        self.done.append("train")

    def run(self):
        while self.stage:
            self.stage()
        return self.done


def main():
    start()
    result = (pipeline := Pipeline.remote()).run.remote()
    time.sleep(6)
    lose("Pipeline")
    return differs(answer(result), ["warm_up", "train"])


run(main)
