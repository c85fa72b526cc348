"""Runs the main job on Ray and on Upwell's modes in turn, and draws the comparison. `make bench` sets it up.

It runs with an interpreter that has Ray and Matplotlib. The job itself confines Ray to a loopback-only namespace.
"""

import argparse
import importlib.metadata
import json
import os
import subprocess
import sys
from pathlib import Path

import psutil

from .chart import draw

ROOT = Path(__file__).parents[2]
FIGURES = ROOT / "build/versus/comparison.json"
CHART = ROOT / "build/versus/comparison.svg"


def measure(python: str, flags: list[str]) -> dict:
    command = [python, "-m", "benchmarks.training", "--json", *flags]
    before = psutil.cpu_times()
    done = subprocess.run(command, cwd=ROOT, stdout=subprocess.PIPE, text=True)
    if done.returncode:
        raise SystemExit(f"{' '.join(command)} failed:\n{done.stdout}")
    after = psutil.cpu_times()
    result = json.loads(done.stdout.splitlines()[-1])
    return {
        "utilisation": result["utilisation"],
        "task_p99_ms": result["task_overhead"]["p99_ms"],
        "actor_p99_ms": result["actor_overhead"]["p99_ms"],
        "stolen": round((after.steal - before.steal) / (sum(after) - sum(before)), 4),
    }


def compare(upwell: str, nodes: int, seconds: float, rounds: int) -> dict:
    contenders = {
        f"Ray {importlib.metadata.version('ray')}": (sys.executable, "--engine=ray"),
        "Upwell, nothing declared": (upwell,),
        "Upwell, declared": (upwell, "--declared"),
        # The chart leaves these out.
        "Upwell, memory durability": (upwell, "--durability=memory"),
        "Upwell, with no disk": (upwell, "--dir=/dev/shm"),
        "Upwell, running ahead, on 90%": (upwell, "--run-ahead", "--share=0.9"),
        "Upwell, declared, on 90%": (upwell, "--declared", "--share=0.9"),
    }
    runs: dict[str, list[dict]] = {name: [] for name in contenders}
    for seed in range(rounds):
        for name, (python, *flags) in contenders.items():
            runs[name].append(measure(python, [*flags, f"--nodes={nodes}", f"--seconds={seconds}", f"--seed={seed}"]))
            print(f"{name}: {runs[name][-1]}", flush=True)
    return {"cores": len(os.sched_getaffinity(0)), "nodes": nodes, "seconds": seconds, "runs": runs}


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.versus", description=__doc__)
    parser.add_argument("--upwell", metavar="PYTHON", help="the interpreter with Upwell; without it, only redraw")
    parser.add_argument("--nodes", type=int, default=4)
    parser.add_argument("--seconds", type=float, default=20)
    parser.add_argument("--rounds", type=int, default=3)
    args = parser.parse_args()
    if args.upwell:
        figures = compare(os.path.abspath(args.upwell), args.nodes, args.seconds, args.rounds)
        FIGURES.parent.mkdir(parents=True, exist_ok=True)
        FIGURES.write_text(json.dumps(figures, indent=1) + "\n")
    draw(json.loads(FIGURES.read_text()), CHART)
    print(f"The figures are in {FIGURES.relative_to(ROOT)}, and the chart is {CHART.relative_to(ROOT)}")


if __name__ == "__main__":
    main()
