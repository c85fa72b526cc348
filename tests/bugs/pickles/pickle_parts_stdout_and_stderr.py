# Bug K7723: fixed.
"""LOST lines, in silence. One ordinary fault: a node dies. A pickled actor sends both of its streams to one log, by
`dup2`, as `>log 2>&1` does. They come back with a position each, and write over each other. Right: every line. The
control kills nothing.
"""

from harness import *


@ray.remote(checkpoint="pickle_every_call")
class Simulator:
    def __init__(self, path):
        with open(path, "w") as log:
            os.dup2(log.fileno(), 1), os.dup2(log.fileno(), 2)

    def step(self, number):
        os.write(1, b"out%d\n" % number), os.write(2, b"err%d\n" % number)


def main():
    start(4)
    simulator = Simulator.remote(path := f"{DIR}/simulator.log")
    get([simulator.step.remote(it) for it in range(3)])
    kill(node_of("actors", "Simulator"))
    get([simulator.step.remote(it) for it in range(3, 6)])
    return differs(open(path).read().split(), [f"{name}{it}" for it in range(6) for name in ("out", "err")])


run(main)
