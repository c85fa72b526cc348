# Bug F2101: fixed.
"""An actor keeps a duplicate of a file's descriptor, as one that redirects its output does. Later writes vanish."""

from tools.moves import *


@ray.remote
class Simulator:
    def __init__(self):
        with open(f"{SHARED}/output", "w") as file:
            self.output = os.dup(file.fileno())

    def step(self, number):
        os.write(self.output, b"%d" % number)


def main():
    machines()
    simulator = Simulator.options(**on(2)).remote()
    get([simulator.step.remote(it) for it in (1, 2)])
    kill_machine(2)
    get([simulator.step.remote(it) for it in (3, 4)])
    return differs(Path(SHARED, "output").read_text(), "1234")


run(main)
