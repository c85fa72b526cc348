# Bug M7106: fixed.
"""ERROR in place of a result, after 65 kills of one task's worker, however far apart. A long task with
`checkpoint="every_output"` sends native draws to an actor. Its worker is killed again and again, and gets further
each time. Only failures in a row end in an error. But the 65th kill throws its output snapshots away, so it is
replayed, draws other numbers, and raises `NondeterminismError`. With 60 kills (the control) it is right.
"""

import ctypes

from tools.measured_nodes import *


@ray.remote(num_cpus=0)
class Ledger:
    def __init__(self):
        self.draws = []

    def add(self, draw):
        self.draws.append(draw)

    def read(self):
        return self.draws


@ray.remote(checkpoint="every_output")
def train(ledger):
    draws, draw = [], ctypes.create_string_buffer(8)
    while not os.path.exists(f"{DIR}/end"):
        ctypes.CDLL(None).getrandom(draw, 8, 0)
        draws.append(draw.raw)
        ray.get(ledger.add.remote(draw.raw))
        time.sleep(0.02)
    return draws


def main():
    nodes = cluster(3)
    ledger = Ledger.remote()
    training, kills = train.remote(ledger), 0
    while True:
        count = len(get(ledger.read.remote()))
        assert wait_until(
            lambda: len(get(ledger.read.remote())) > count + 2 or ray.wait([training], timeout=0)[0], 30, 0.03
        )
        if kills == (60 if CONTROL else 66) or ray.wait([training], timeout=0)[0]:
            break
        workers = [
            it
            for node in nodes
            for it in node.family()
            if it.status() != "zombie" and "train" in " ".join(it.cmdline())
        ]
        min(workers, key=lambda it: len(it.parents())).kill()
        kills += 1
        time.sleep(0.05)
    open(f"{DIR}/end", "w").close()
    try:
        is_right = get(training) == get(ledger.read.remote())
    except ray.exceptions.RayError as error:
        print(f"after {kills} kills: {type(error).__name__}: {str(error)[:200]}")
        return True
    print(f"after {kills} kills the draws {'agree' if is_right else 'differ'}")
    return not is_right


run(main)
