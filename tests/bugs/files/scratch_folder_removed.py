# Bug K1: fixed.
"""An actor works in a scratch folder, and a later call leaves it, so the script removes it. The last checkpoint
still names that folder, so the actor dies for good. It should come back with its count."""

from harness import *
from tools.checkpoints import *


@ray.remote
class Builder:
    def __init__(self):
        self.steps = 0

    def begin(self, parent):
        self.scratch = tempfile.mkdtemp(dir=parent)
        os.chdir(self.scratch)

    def work(self):
        sum(range(3_000_000))
        self.steps += 1
        return self.steps

    def finish(self):
        os.chdir("/")
        return self.scratch


def main():
    start()
    builder = Builder.remote()
    builder.begin.remote(DIR)
    steps, node = keep_busy(builder), node_of("actors", "Builder")
    os.rmdir(get(builder.finish.remote()))
    kill(node)
    return differs(answer(builder.work.remote()), steps + 1)


run(main)
