"""How many short steps a second declared rollouts get from their simulators, on one node."""

import argparse
import os
import time

import upwell


@upwell.remote(num_cpus=1, deterministic=True)
class Simulator:
    def __init__(self) -> None:
        self.steps = 0

    def step(self, step_ms: float) -> int:
        with upwell.unrecorded(saves=False):
            end_s = time.thread_time() + step_ms / 1e3
            while time.thread_time() < end_s:
                sum(range(100))
        self.steps += 1
        return self.steps


@upwell.remote(num_cpus=0, deterministic=True)
def rollout(simulator, steps: int, step_ms: float) -> int:
    return max(upwell.get(simulator.step.remote(step_ms)) for _ in range(steps))


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.short_steps", description=__doc__)
    parser.add_argument("--step-ms", type=float, default=0.2)
    parser.add_argument("--steps", type=int, default=4000, help="for each simulator, after a tenth as many to warm up")
    parser.add_argument("--shares", type=float, nargs="+", default=[0.25, 0.9], help="simulators for each core")
    args = parser.parse_args()
    cores = len(os.sched_getaffinity(0))
    upwell.init(num_cpus=cores, include_dashboard=False)
    for share in args.shares:
        simulators, done = [Simulator.remote() for _ in range(max(1, round(share * cores)))], 0
        for steps in (args.steps // 10, args.steps):
            began_s, done = time.perf_counter(), done + steps
            assert set(upwell.get([rollout.remote(simulator, steps, args.step_ms) for simulator in simulators])) == {
                done
            }
        per_s = len(simulators) * args.steps / (time.perf_counter() - began_s)
        print(
            f"{len(simulators)} simulators: {per_s:.0f} steps/s, {per_s * args.step_ms / 1e3 / cores:.1%} of the cores"
        )
        for simulator in simulators:
            upwell.kill(simulator)


if __name__ == "__main__":
    main()
