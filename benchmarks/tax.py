"""What a user's code costs in an actor, over its cost in plain Python. It needs PyTorch, MuJoCo and Gymnasium.

A call has about 5 ms of work. All of the worker's processor time counts, and so do the call itself and its checkpoints.
The two take turns, and each figure is the median of their ratios.
"""

import argparse
import functools
import logging
import os
import random
import statistics
import tempfile
import time
import uuid
from collections.abc import Callable
from pathlib import Path

import upwell

CALL_S = 0.005

Step = Callable[[], object]


def physics(_folder: str) -> Step:
    import gymnasium
    import mujoco

    world = gymnasium.make("HalfCheetah-v5").unwrapped
    world.reset(seed=0)
    return lambda: mujoco.mj_step(world.model, world.data, 10)


def environment(name: str, _folder: str) -> Step:
    import gymnasium

    world = gymnasium.make(name)
    world.reset()
    return lambda: any(world.step(world.action_space.sample())[2:4]) and world.reset()


def policy(_folder: str) -> Step:
    import torch

    layers = torch.nn.Sequential(torch.nn.Linear(17, 64), torch.nn.Tanh(), torch.nn.Linear(64, 6)).requires_grad_(False)
    return lambda: torch.distributions.Normal(layers(torch.randn(17)), 1.0).sample()


def generators(_folder: str) -> Step:
    import numpy as np

    return lambda: np.random.default_rng().normal(size=2000)


def timings(_folder: str) -> Step:
    return lambda: (time.perf_counter(), sum(random.random() for _ in range(200)), time.perf_counter())


def log_lines(folder: str) -> Step:
    log = logging.Logger("simulator")
    log.addHandler(logging.FileHandler(f"{folder}/{os.getpid()}.log"))
    return lambda: (log.info("a step"), sum(range(100_000)))


ROWS: dict[str, Callable[[str], Step]] = {
    "arithmetic": lambda _: lambda: sum(range(5000)),
    "mujoco": physics,
    "humanoid": functools.partial(environment, "Humanoid-v5"),
    "cartpole": functools.partial(environment, "CartPole-v1"),
    "torch": policy,
    "generators": generators,
    "timings": timings,
    "uuids": lambda _: lambda: (uuid.uuid4(), sum(range(5000))),
    "environ": lambda _: lambda: (os.environ.get("SIM_DEBUG"), sum(range(1000))),
    "logging": log_lines,
}


class Work:
    def __init__(self, make_step: Callable[[str], Step], folder: str) -> None:
        self._step = make_step(folder)

    def run(self, steps: int) -> None:
        for _ in range(steps):
            self._step()

    def pid(self) -> int:
        return os.getpid()


def own_time_s(work: Work, steps: int) -> float:
    began = time.thread_time()
    work.run(steps)
    return time.thread_time() - began


def processor_time_s(pid: int) -> float:
    return sum(int(it.read_text().split()[0]) for it in Path(f"/proc/{pid}/task").glob("*/schedstat")) / 1e9


def tax(name: str, folder: str, calls: int, rounds: int) -> float:
    plain, actor, ratios = Work(ROWS[name], folder), upwell.remote(Work).remote(ROWS[name], folder), []
    plain.run(20)
    steps, pid = max(1, round(CALL_S * 50 / own_time_s(plain, 50))), upwell.get(actor.pid.remote())
    upwell.get([actor.run.remote(steps) for _ in range(20)])
    for _ in range(rounds):
        plain_s, before_s = own_time_s(plain, steps * calls), processor_time_s(pid)
        upwell.get([actor.run.remote(steps) for _ in range(calls)])
        ratios.append((processor_time_s(pid) - before_s) / plain_s)
    upwell.kill(actor)
    return statistics.median(ratios)


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.tax", description=__doc__)
    parser.add_argument("rows", nargs="*", default=list(ROWS), metavar="ROW", help=f"default: {', '.join(ROWS)}")
    parser.add_argument("--calls", type=int, default=100, help="in a round")
    parser.add_argument("--rounds", type=int, default=5)
    options = parser.parse_args()
    if unknown := set(options.rows) - set(ROWS):
        parser.error(f"no such row: {', '.join(sorted(unknown))}")
    os.environ["OMP_NUM_THREADS"] = "1"
    upwell.init("local", num_cpus=2, log_to_driver=False)
    with tempfile.TemporaryDirectory() as folder:
        for name in options.rows:
            print(f"{name:12}{tax(name, folder, options.calls, options.rounds):6.2f}", flush=True)


if __name__ == "__main__":
    main()
