"""What the death of one node costs the same training run on Upwell and on Ray.

Twelve MuJoCo cheetahs, each an actor with its own generators, search for a policy on four nodes of four CPUs, so the
survivors have room for all. Half way, a node and its workers are killed, or with `--fault freeze` stopped, since a
machine that loses power closes no connection. The pause is the longest iteration. The run is right if it ends with
the weights of an undisturbed one, bit for bit.
"""

import argparse
import contextlib
import hashlib
import json
import os
import pickle
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

import gymnasium
import numpy as np
import psutil

from benchmarks.training import clusters
from benchmarks.training.engines import Engine

NODES, CPUS, SIMULATORS = 4, 4, 12
POLICY_SHAPE = 6, 17
# Ray then gives a node up about as soon as Upwell does by default.
QUICK_HEALTH_CHECKS = {
    "RAY_health_check_initial_delay_ms": "0",
    "RAY_health_check_period_ms": "400",
    "RAY_health_check_timeout_ms": "400",
    "RAY_health_check_failure_threshold": "4",
}


class Way(NamedTuple):
    engine: str
    victim: str | None = "other"
    has_checkpoints: bool = False
    has_quick_checks: bool = False


# On Ray every actor has `max_restarts=-1` and `max_task_retries=-1`, and the head node is spared.
WAYS = {
    "upwell-undisturbed": Way("upwell", victim=None),
    "upwell": Way("upwell"),
    "upwell-leader": Way("upwell", victim="leader"),
    "ray-undisturbed": Way("ray", victim=None),
    "ray-restarts": Way("ray"),
    "ray-checkpoints": Way("ray", has_checkpoints=True),
    "ray-checkpoints-quick": Way("ray", has_checkpoints=True, has_quick_checks=True),
}


class Simulator:
    def __init__(self, seed: int, folder: str):
        self.env = gymnasium.make("HalfCheetah-v5")
        self.env.reset(seed=seed)
        self.random = np.random.default_rng(seed)

    def explore(self, iteration: int, weights: np.ndarray) -> tuple[np.ndarray, float, float]:
        direction = self.random.standard_normal(weights.shape)
        return direction, self.episode(weights + 0.03 * direction), self.episode(weights - 0.03 * direction)

    def episode(self, weights: np.ndarray) -> float:
        (observation, _), total, is_over = self.env.reset(), 0.0, False
        while not is_over:
            observation, reward, terminated, truncated, _ = self.env.step(np.clip(weights @ observation, -1, 1))
            total, is_over = total + float(reward), terminated or truncated
        return total


class CheckpointedSimulator(Simulator):
    """Ray's best case: it saves only its two generators, after every call, to a shared folder and with no sync."""

    def __init__(self, seed: int, folder: str):
        super().__init__(seed, folder)
        self.prefix, self.iteration = f"{folder}/{seed}-", 0

    def explore(self, iteration: int, weights: np.ndarray) -> tuple[np.ndarray, float, float]:
        if iteration != self.iteration:  # It has been restarted.
            self.random, self.env.np_random = pickle.loads(Path(f"{self.prefix}{iteration}").read_bytes())
        result = super().explore(iteration, weights)
        self.iteration = iteration + 1
        Path(f"{self.prefix}{self.iteration}").write_bytes(pickle.dumps((self.random, self.env.np_random)))
        return result


def train(engine: Engine, simulators: list, iterations: int, half_way: Callable[[], None]) -> dict:
    """The first iteration waits for the actors to start, and is not timed."""
    weights, ends = np.zeros(POLICY_SHAPE), []
    for iteration in range(iterations + 1):
        trials = [simulator.explore.remote(iteration, weights) for simulator in simulators]
        if iteration == iterations // 2:
            half_way()
        directions, ahead, behind = map(np.array, zip(*engine.api.get(trials, timeout=300), strict=True))
        weights = weights + 0.02 * np.tensordot(ahead - behind, directions, 1) / len(trials) / np.std([ahead, behind])
        ends.append(time.monotonic())
    return {
        "seconds": round(ends[-1] - ends[0], 2),
        "longest_iteration_s": round(float(np.diff(ends).max()), 2),
        "weights": hashlib.sha256(weights.tobytes()).hexdigest()[:12],
    }


def freeze(node: clusters.Node) -> None:
    root = psutil.Process(node.pid)
    for process in [root, *root.children(recursive=True)]:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.suspend()


FAULTS = {"kill": clusters.kill, "freeze": freeze}


def measure(way: Way, fault: str, iterations: int) -> dict:
    if way.engine == "ray":
        clusters.isolate()
    os.environ.update(
        QUICK_HEALTH_CHECKS if way.has_quick_checks else {}, OMP_NUM_THREADS="1", OPENBLAS_NUM_THREADS="1"
    )
    engine = Engine(way.engine, declared=False)
    cluster = clusters.RayCluster(NODES, CPUS) if way.engine == "ray" else clusters.UpwellCluster(NODES, CPUS, "disk")
    try:
        engine.connect(run_ahead=False, address=cluster.address)
        nodes, home = cluster.nodes(), engine.api.get_runtime_context().get_node_id()
        others = [node for node in nodes if not node.leader and node.id != home]
        victim = next(node for node in nodes if node.leader) if way.victim == "leader" else others[0]
        actor = engine.actor(CheckpointedSimulator if way.has_checkpoints else Simulator, num_cpus=1)
        with tempfile.TemporaryDirectory(dir=clusters.ON_DISK) as folder:
            simulators = [engine.near(nodes[n % NODES].id, actor).remote(n, folder) for n in range(SIMULATORS)]
            figures = train(engine, simulators, iterations, lambda: FAULTS[fault](victim) if way.victim else None)
        if way.victim and fault == "freeze":
            clusters.kill(victim)
        return figures
    finally:
        engine.api.shutdown()
        cluster.close(keep_logs=False)


def run_apart(python: str, name: str, options: argparse.Namespace) -> dict:
    flags = [f"--only={name}", f"--fault={options.fault}", f"--iterations={options.iterations}"]
    command = [python, "-m", "benchmarks.one_death", *flags]
    printed = subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout
    return json.loads(next(line for line in printed.splitlines() if line.startswith('{"seconds"')))


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.one_death", description=__doc__)
    parser.add_argument("--versus", metavar="PYTHON", help="an interpreter that has Ray, and the same Gymnasium")
    parser.add_argument("--fault", choices=FAULTS, default="kill")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--iterations", type=int, default=40, help="each of two episodes on every simulator")
    parser.add_argument("--only", choices=WAYS, help="run one way once, and print its figures as JSON")
    options = parser.parse_args()
    if options.only:
        return print(json.dumps(measure(WAYS[options.only], options.fault, options.iterations)))
    pythons = {"upwell": sys.executable, "ray": options.versus}
    ways = {name: way for name, way in WAYS.items() if pythons[way.engine]}
    rounds = [
        {name: run_apart(pythons[way.engine], name, options) for name, way in ways.items()}
        for _ in range(options.rounds)
    ]
    print(f"{'':24}{'seconds':>8}{'worst':>8}{'pause':>8}{'worst':>8}  right")
    for name, way in ways.items():
        columns = ([each[name][figure] for each in rounds] for figure in ("seconds", "longest_iteration_s"))
        cells = "".join(f"{statistics.median(column):8.1f}{max(column):8.1f}" for column in columns)
        right = sum(each[name]["weights"] == each[f"{way.engine}-undisturbed"]["weights"] for each in rounds)
        print(f"{name:24}{cells}  {right} of {len(rounds)}")


if __name__ == "__main__":
    main()
