# Bug F7048: fixed.
"""TWICE, in silence. Two ordinary faults: a machine dies, and the recovered workers are killed ahead of a
checkpoint. Eighty actors append to their machine's one trace, as the main job's do. After the second fault, all
lines of each actor beyond about the sixtieth are there twice. Right: each line once. B5950's page admits it ("Not
tried"). The known issues do not list it. Nothing removes the attributes, so the sixty may also gather over a long
run. The control has eight actors.
"""

import collections

from tools.ext4_machines import *

WRITERS, LINES = 8 if CONTROL else 80, 5


@ray.remote(max_restarts=-1)
class Simulator:
    def __init__(self, number):
        self.number, self.log = number, os.open(f"{LOCAL}/trace", os.O_WRONLY | os.O_APPEND | os.O_CREAT)

    def step(self, step):
        os.write(self.log, b"%d:%d\n" % (self.number, step))

    def pid(self):
        return os.getpid()


def main():
    machines()
    simulators = [Simulator.options(**on(2)).remote(number) for number in range(WRITERS)]
    get([it.step.remote(step) for step in range(LINES) for it in simulators], 100)
    kill_machine(2)
    pids = get([it.pid.remote() for it in simulators], 100)
    for pid in pids:
        os.kill(pid, signal.SIGKILL)
    get([it.step.remote(LINES) for it in simulators], 100)
    counts = collections.Counter((disk(3) / "trace").read_text().split())
    return differs("lines, and repeats", (len(counts), counts.total() - len(counts)), (WRITERS * (LINES + 1), 0))


run(main)
