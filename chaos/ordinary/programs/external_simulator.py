"""An actor drives a simulator in a child process, through its pipes."""

import subprocess
import sys

import upwell as ray
from chaos.ordinary.cluster import node_of, worker_of
from chaos.ordinary.trial import run, same

SIMULATOR = """
import sys
position = speed = 0.0
for line in sys.stdin:
    speed += 0.1 * (float(line) - position)
    position += 0.1 * speed
    print(position, flush=True)
"""


class Bridge:
    def __init__(self):
        command = [sys.executable, "-c", SIMULATOR]
        self.child = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1)

    def step(self, force):
        self.child.stdin.write(f"{force}\n")
        return float(self.child.stdout.readline())


def main(trial):
    bridge = ray.remote(Bridge).remote()
    told = trial.drive(lambda step: bridge.step.remote(step % 5), node_of("Bridge"), worker_of("Bridge"))
    twin = Bridge()
    same("positions", told, [twin.step(step % 5) for step in range(len(told))])


if __name__ == "__main__":
    run(main)
