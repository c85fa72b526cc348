"""Samples a second of `examples/ppo`, unchanged, on three nodes of two CPUs.

Upwell runs it as a driver and as a submitted script. With `--versus` Ray takes turns with those. Any other option is
the example's own.
"""

import argparse
import os
import re
import statistics
import subprocess
import sys
import tempfile
from pathlib import Path

from benchmarks.training import clusters

EXAMPLE = Path(__file__).parents[1] / "examples/ppo"


def train(way: str, settings: list[str]) -> None:
    if way == "ray":
        clusters.isolate()
    os.environ.update(OMP_NUM_THREADS="1", OPENBLAS_NUM_THREADS="1")
    cluster = clusters.RayCluster(3, 2) if way == "ray" else clusters.UpwellCluster(3, 2, "disk")
    if isinstance(cluster, clusters.RayCluster):
        command = ["train.py"]
    elif way == "driver":
        command = ["-m", "upwell", "run", "train.py"]
    else:
        command = ["-m", "upwell", "submit", "--dir", cluster.dir, "--wait", "--working-dir", ".", "-m", "train"]
    try:
        with tempfile.TemporaryDirectory(dir=clusters.ON_DISK) as out:
            variables = os.environ | {"RAY_ADDRESS": cluster.address, "UPWELL_ADDRESS": cluster.address}
            subprocess.run([sys.executable, *command, "--out", out, *settings], check=True, cwd=EXAMPLE, env=variables)
    finally:
        cluster.close(keep_logs=False)


def rate_of(python: str, way: str, settings: list[str]) -> int:
    command = [python, "-m", "benchmarks.ppo", "--only", way, *settings]
    printed = subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout
    return int(re.findall(r"at (\d+) a second", printed)[-1])


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.ppo", description=__doc__, allow_abbrev=False)
    parser.add_argument("--versus", metavar="PYTHON", help="an interpreter that has Ray, and the example's packages")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--only", choices=["driver", "script", "ray"], help="run it once, and show what it prints")
    options, settings = parser.parse_known_args()
    if options.only:
        return train(options.only, settings)
    ways = {"driver": sys.executable, "script": sys.executable} | ({"ray": options.versus} if options.versus else {})
    rounds = [{way: rate_of(python, way, settings) for way, python in ways.items()} for _ in range(options.rounds)]
    for way in ways:
        rates = [each[way] for each in rounds]
        print(f"{way:8}{statistics.median(rates):8.0f}  {rates}")


if __name__ == "__main__":
    main()
