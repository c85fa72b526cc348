# Bug R3: fixed.
"""An actor names its run after its PID, and files its scores under that name. A recovery changes the attribute and
nothing else, so the 20 acknowledged scores are no longer found, with no warning. They should be."""

from tools.tallies import *


@ray.remote(checkpoint="pickle_every_call")
class Scores:
    def __init__(self):
        self.run_pid, self.scores = os.getpid(), {}

    def add(self, score):
        self.scores.setdefault(self.run_pid, []).append(score)
        return len(self.scores[self.run_pid])


def main():
    start()
    scores = Scores.remote()
    node = node_of("actors", "Scores")
    get([scores.add.remote(score) for score in range(20)])
    kill(node)
    return differs(answer(scores.add.remote(20)), 21)


run(main)
