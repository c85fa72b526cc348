# Bug K4: fixed.
"""An actor has asked for pickles. After its node's death the function that it had given to `sys.addaudithook` was gone,
and nothing was said. It should still be called."""

from harness import *
from tools.checkpoints import *


@ray.remote(checkpoint="pickle")
class Auditor:
    def __init__(self):
        self.events = set()
        sys.addaudithook(lambda event, _: self.events.add(event) if event == "step" else None)

    def step(self):
        sys.audit("step")
        return "step" in self.events


def main():
    start()
    auditor = Auditor.remote()
    get(auditor.__ray_ready__.remote())
    lose("Auditor")
    return differs(answer(auditor.step.remote()), True)


run(main)
