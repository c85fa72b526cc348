# Bug R1402: fixed.
"""An actor's reply has a counter from /sys. Its node died, and so did the actor, since the replay read another
number."""

from tools.answers import *


@ray.remote
class Learner:
    steps = 0

    def step(self):
        self.steps += 1
        with open("/sys/class/net/lo/statistics/rx_bytes") as file:
            return {"steps": self.steps, "received": int(file.read())}

    def count(self):
        return self.steps


def main():
    subprocess.run(
        ["mount", "-t", "sysfs", "none", "/sys"], check=True
    )  # So that it shows this namespace's own loopback.
    start()
    learner = Learner.remote()
    get([learner.step.remote() for _ in range(3)])
    kill(node_of("actors", "Learner"))
    return differs(answer(learner.count.remote()), 3)


run(main)
