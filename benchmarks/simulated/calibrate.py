"""Gives real nodes on this machine and simulated ones the same load, and compares what their threads spend.

The actors sleep instead of computing, so that a few cores can host the load of machines that have 64.

    python -m benchmarks.simulated.calibrate [COSTS, AS FOR upwell-scale steady]
"""

import json
import random
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import upwell
from upwell.util.scheduling_strategies import NodeAffinitySchedulingStrategy

from ..crowd.cluster import Crowd
from .engines import DEFENDED, simulator
from .results import rate

NODES, COPIES = 4, 4
WARM_UP_S, MEASURED_S = 3, 5
EPISODE_STEPS = 100
#: All the nodes share one disk, so a sync is slow.
LOOPBACK = "--round-trip-us=100 --pause-us=0 --packet-us=8 --sync-us=600"
#: Actors on each node, and whether they are declared.
LOADS = [(2, True), (8, True), (20, True), (2, False), (8, False), (20, False)]


class Simulator:
    def __init__(self):
        self.steps = 0

    def step(self, seconds: float) -> int:
        time.sleep(seconds)
        self.steps += 1
        return self.steps


def rollout(actor, declared: bool, episode: int) -> None:
    lengths = random.Random(episode)
    for _ in range(EPISODE_STEPS):
        upwell.get(actor.step.remote(lengths.uniform(0.002, 0.010)))
    upwell.remote(num_cpus=0, deterministic=declared)(rollout).remote(actor, declared, episode + 1)


def _read(crowd: Crowd, actors: list) -> list[float]:
    """The time, and over all nodes the CPU of their loops, their messages and their steps."""
    nodes = crowd.nodes()
    cpu_s = sum(int(Path(f"/proc/{node['pid']}/schedstat").read_text().split()[0]) for node in nodes) / 1e9
    messages = 2 * sum(node["counts"]["traffic"]["messages_sent"] for node in nodes)
    return [time.monotonic(), cpu_s, messages, sum(upwell.get([actor.step.remote(0) for actor in actors]))]


def measured(count: int, declared: bool) -> list[float]:
    with tempfile.TemporaryDirectory(prefix="upwell-calibrate-", dir="/var/tmp") as folder:
        crowd = Crowd(folder)
        crowd.command("up", f"--nodes={NODES}", "--cpus=24", f"--copies={COPIES}")
        try:
            upwell.init(crowd.status()["address"])
            homes = [NodeAffinitySchedulingStrategy(node["id"], soft=True) for node in crowd.nodes()] * count
            make = upwell.remote(deterministic=declared)(Simulator)
            actors = [make.options(scheduling_strategy=home).remote() for home in homes]
            for index, actor in enumerate(actors):
                upwell.remote(num_cpus=0, deterministic=declared)(rollout).remote(actor, declared, index << 20)
            time.sleep(WARM_UP_S)
            before = _read(crowd, actors)
            time.sleep(MEASURED_S)
            seconds, *grown = (after - before for before, after in zip(before, _read(crowd, actors), strict=True))
            return [figure / seconds / NODES for figure in grown]
        finally:
            upwell.shutdown()
            crowd.command("down")


def simulated(count: int, declared: bool, flags: list[str]) -> list[float]:
    shape = f"steady --nodes={NODES} --copies={COPIES} --actors={count} --rate=0 --state-bytes=100 {LOOPBACK}".split()
    command = [simulator(DEFENDED), *shape, *([] if declared else ["--undeclared"]), *flags]
    load = json.loads(subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout)["load"]
    return [rate(load, "node_cpu_us") / 1e6 / NODES, rate(load, "messages") / NODES, rate(load, "steps") / NODES]


if __name__ == "__main__":
    print(
        "| Actors on a node | Loop, % busy: measured | simulated | Messages a second | simulated | Steps | simulated |"
    )
    for count, declared in LOADS:
        pairs = zip([100, 1, 1], measured(count, declared), simulated(count, declared, sys.argv[1:]), strict=True)
        cells = " | ".join(f"{scale * real:.0f} | {scale * model:.0f}" for scale, real, model in pairs)
        print(f"| {count}, {'declared' if declared else 'undeclared'} | {cells} |", flush=True)
