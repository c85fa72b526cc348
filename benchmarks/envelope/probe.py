"""A program that uses only its own machine's node, and times each round of its calls."""

import contextlib
import json
import os
import select
import subprocess
import sys
import time
from collections.abc import Iterator
from typing import Literal

import numpy as np

import upwell
from benchmarks.envelope.rig import MB, Machine, Rig, milliseconds, on

# Small calls with pauses; the same back to back; those and a simulator on every core, with 300 MB of values kept.
Load = Literal["light", "steady", "full"]


class Probe:
    def __init__(self, machine: Machine, load: Load) -> None:
        """Returns once the first round is done."""
        command = [sys.executable, "-m", __name__, machine.number, machine.address, load]
        self.process = machine.spawn(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        self.process.stdout.readline()

    def end(self) -> np.ndarray:
        """A line for each round: when it ended, by the monotonic clock, and how long it took."""
        output = self.process.communicate()[0]
        assert self.process.returncode == 0, "a probe failed"
        return np.array(json.loads(output))


@contextlib.contextmanager
def bystander(rig: Rig, worst_s: float = np.inf) -> Iterator[None]:
    """Times the small calls of another program, on machine 2."""
    probe = Probe(rig.living[1], "light")
    yield
    took = probe.end()[:, 1]
    rig.figures["bystander_ms"] = milliseconds(took)
    rig.target("bystander_worst_s", took.max(), at_most=worst_s)


def _work(number: int, address: str, load: str) -> None:
    @upwell.remote(num_cpus=0, **on(number))
    def square(x: int) -> int:
        return x * x

    @upwell.remote(num_cpus=0, **on(number))
    class Counter:
        count = 0

        def add(self) -> int:
            self.count += 1
            return self.count

    @upwell.remote(num_cpus=1, **on(number))
    class Simulator:
        steps = 0

        def step(self) -> np.ndarray:
            sum(range(200_000))
            self.steps += 1
            return np.full(12_500, self.steps)

    upwell.init(address=address)
    counter, rounds = Counter.remote(), []
    simulators = [Simulator.remote() for _ in os.sched_getaffinity(0) if load == "full"]
    with upwell.batch():
        kept = [upwell.put(np.full(MB // 8, x)) for x in range(300 * (load == "full"))]
    while not select.select([sys.stdin], [], [], 0.005 * (load == "light"))[0]:
        began, n = time.monotonic(), len(rounds) + 1
        assert upwell.get([counter.add.remote(), square.remote(n)]) == [n, n * n]
        assert all(seen[-1] == n for seen in upwell.get([simulator.step.remote() for simulator in simulators]))
        rounds.append((ended := time.monotonic(), ended - began))
        if n == 1:
            print(flush=True)
    assert [array[-1] for array in upwell.get(kept)] == list(range(len(kept)))
    print(json.dumps(rounds[1:]))


if __name__ == "__main__":
    _work(int(sys.argv[1]), *sys.argv[2:])
