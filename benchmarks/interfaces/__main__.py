"""Times one operation of each row, on three nodes of two CPUs, and checks every answer.

A row runs in the driver, or with `task/` or `script/` before its name in a task or a submitted script. With `--versus`,
Upwell and Ray take turns, and the ratio is Upwell's time over Ray's.
"""

import argparse
import json
import os
import statistics
import subprocess
import sys
from pathlib import Path

from benchmarks.training import clusters
from benchmarks.training.engines import Engine

from .rows import ROWS, seconds_per_operation

ROOT = Path(__file__).parents[2]
SCRIPT = """import json, sys, upwell
from benchmarks.interfaces.rows import seconds_per_operation
upwell.init()
print(json.dumps(seconds_per_operation("upwell", sys.argv[1], float(sys.argv[2]))))
"""


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.interfaces", description=__doc__)
    usual = [name for name in ROWS if not name.startswith("logged_")]
    choices = f"{', '.join(ROWS)}. By default all but the logged steps, which need their libraries"
    parser.add_argument("rows", nargs="*", default=usual, metavar="ROW", help=choices)
    parser.add_argument("--engine", choices=["upwell", "ray"], default="upwell")
    parser.add_argument("--versus", metavar="PYTHON", help="an interpreter that has Ray")
    parser.add_argument("--rounds", type=int, default=3, help="of each engine, with --versus")
    parser.add_argument("--seconds", type=float, default=2, help="for each row, after a warm-up")
    parser.add_argument("--run-ahead", action="store_true", help="Upwell's driver does not wait for its saves")
    parser.add_argument("--json", action="store_true")
    options = parser.parse_args()
    for place, _, name in (it.rpartition("/") for it in options.rows):
        if name not in ROWS or place not in ("", "task", "script"):
            parser.error(f"no such row: {place}/{name}")
    return options


def time_row(engine: Engine, folder: Path | None, row: str, seconds: float) -> float:
    place, _, name = row.rpartition("/")
    if place == "task":
        return engine.api.get(engine.api.remote(num_cpus=0)(seconds_per_operation).remote(engine.name, name, seconds))
    if place == "script" and folder:  # To Ray a job is only a driver.
        (script := folder / "row.py").write_text(SCRIPT)
        command = [sys.executable, "-m", "upwell", "submit", "--dir", folder, "--wait", script, name, str(seconds)]
        return json.loads(subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout.splitlines()[-1])
    return seconds_per_operation(engine.name, name, seconds)


def measure(options: argparse.Namespace) -> dict[str, float]:
    if options.engine == "ray":
        clusters.isolate()
    os.environ.update(OMP_NUM_THREADS="1", OPENBLAS_NUM_THREADS="1", PYTHONPATH=str(ROOT))
    engine, times_ms = Engine(options.engine, declared=False), {}
    cluster = clusters.RayCluster(3, 2) if options.engine == "ray" else clusters.UpwellCluster(3, 2, "disk")
    folder = Path(cluster.dir) if isinstance(cluster, clusters.UpwellCluster) else None
    try:
        os.environ["RAY_ADDRESS"] = cluster.address
        engine.connect(run_ahead=options.run_ahead, address=cluster.address)
        for row in options.rows:
            times_ms[row] = round(1e3 * time_row(engine, folder, row, options.seconds), 3)
            if not options.json:
                print(f"{row:40}{times_ms[row]:10.3f} ms", flush=True)
    finally:
        engine.api.shutdown()
        cluster.close(keep_logs=False)
    return times_ms


def compare(options: argparse.Namespace) -> None:
    def run(python: str, engine: str) -> dict[str, float]:
        flags = [f"--engine={engine}", f"--seconds={options.seconds}", "--json", *["--run-ahead"] * options.run_ahead]
        command = [python, "-m", "benchmarks.interfaces", *flags, *options.rows]
        return json.loads(subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout.splitlines()[-1])

    pairs = [(run(sys.executable, "upwell"), run(options.versus, "ray")) for _ in range(options.rounds)]
    print(f"{'':40}{'Upwell, ms':>12}{'Ray, ms':>12}{'ratio':>8}{'worst':>8}")
    for row in options.rows:
        ours, rays = (statistics.median(pair[side][row] for pair in pairs) for side in (0, 1))
        ratios = [upwell[row] / ray[row] for upwell, ray in pairs]
        print(f"{row:40}{ours:12.3f}{rays:12.3f}{statistics.median(ratios):8.2f}{max(ratios):8.2f}")


def main() -> None:
    options = parse()
    if options.versus:
        return compare(options)
    times_ms = measure(options)
    if options.json:
        print(json.dumps(times_ms))


if __name__ == "__main__":
    main()
