"""Runs the simulations, keeps their reports, and draws them."""

import argparse
import fnmatch
import json
import subprocess
import sys
import time
from pathlib import Path

from . import plots, tables
from .engines import DEFENDED, simulator
from .experiments import SIZES, Run, runs
from .results import Results


def simulate(run: Run) -> dict:
    """The defended engine must not fail. For the others, failing is a result."""
    process = subprocess.run([simulator(run.engine), *run.command.split()], capture_output=True, text=True, check=False)
    if process.returncode == 0:
        return json.loads(process.stdout, parse_float=lambda text: float(f"{float(text):.5g}"))
    if run.engine == DEFENDED:
        sys.exit(f"upwell-scale {run.command} failed: {process.stderr}")
    return {"failure": process.stderr.strip()}


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.simulated", description=__doc__)
    parser.add_argument("--size", choices=SIZES, default="small")
    parser.add_argument("--out", type=Path, required=True, help="a folder for the reports, tables and plots")
    parser.add_argument("--only", nargs="*", default=["*"], metavar="PATTERN", help="run these, and reuse the rest")
    options = parser.parse_args()

    all_runs = list(runs(SIZES[options.size]))
    folder = options.out / "reports"
    folder.mkdir(parents=True, exist_ok=True)
    for run in all_runs:
        if any(fnmatch.fnmatch(run.name, pattern) for pattern in options.only):
            began = time.monotonic()
            report = {"command": f"upwell-scale {run.command}", "engine": run.engine, **simulate(run)}
            (folder / f"{run.name}.json").write_text(json.dumps(report, separators=(",", ":")) + "\n")
            print(f"{run.name}: {time.monotonic() - began:.0f} s", flush=True)

    results = Results.load(all_runs, folder)
    (options.out / "README.md").write_text(tables.render(results))
    plots.draw(results, options.out)
    print(f"See {options.out / 'README.md'}")


if __name__ == "__main__":
    main()
