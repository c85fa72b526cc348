# Bug K4: open.
# Symptom: "got False, expected"
"""An actor has pickles for a GPU. After its node's death the class that it had registered as a number is none, and
nothing is said. It should still be one."""

import numbers

from harness import *
from tools.checkpoints import *


class Angle:
    pass


@ray.remote(num_gpus=0 if CONTROL else 1)
class Server:
    def __init__(self):
        numbers.Number.register(Angle)

    def step(self):
        return issubclass(Angle, numbers.Number)


def main():
    start(3, 2, "--gpus", 1)
    server = Server.remote()
    get(server.__ray_ready__.remote())
    lose("Server")
    return differs(answer(server.step.remote()), True)


run(main)
