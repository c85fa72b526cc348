"""Milliseconds for an actor's call that writes to a file, on three nodes: `python -m benchmarks.writes`.

It also times a job that does nothing, from `upwell submit --wait` to its end. Each figure is a median.
"""

import functools
import json
import os
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

import upwell

CALLS, JOBS = 300, 5
WEIGHTS = bytes(1 << 20)


@upwell.remote
class Writer:
    def __init__(self, folder: Path) -> None:
        self.folder, self.log = folder, open(folder / "kept.log", "a")  # noqa: SIM115

    def nothing(self) -> None:
        pass

    def append(self) -> None:
        print("a line", file=self.log, flush=True)

    def open_and_append(self) -> None:
        with open(self.folder / "opened.log", "a") as log:
            print("a line", file=log)

    def checkpoint(self) -> None:
        (self.folder / "draft").write_bytes(WEIGHTS)
        os.replace(self.folder / "draft", self.folder / "weights")


def median_ms(work: Callable[[], object], count: int) -> float:
    times_s = []
    for _ in range(count):
        began_s = time.perf_counter()
        work()
        times_s.append(time.perf_counter() - began_s)
    return round(statistics.median(times_s) * 1000, 2)


def measure(folder: Path, command: Callable[..., bytes]) -> dict[str, float]:
    writer, figures = Writer.remote(folder), {}
    for name in "nothing", "append", "open_and_append", "checkpoint":
        figures[name] = median_ms(lambda name=name: upwell.get(getattr(writer, name).remote()), CALLS)
    assert [(folder / it).read_text() for it in ("kept.log", "opened.log")] == ["a line\n" * CALLS] * 2
    assert (folder / "weights").read_bytes() == WEIGHTS
    (script := folder / "job.py").touch()
    return figures | {"job": median_ms(functools.partial(command, "submit", "--wait", script), JOBS)}


def main() -> None:
    with tempfile.TemporaryDirectory(dir="/var/tmp") as folder:

        def command(verb: str, *words: str | Path) -> bytes:
            line = [sys.executable, "-m", "upwell", verb, f"--dir={folder}/cluster", *words]
            return subprocess.check_output(line, stderr=subprocess.DEVNULL)

        address = json.loads(command("up", "--nodes=3", "--cpus=2", "--json"))["address"]
        try:
            with upwell.init(address):
                print(json.dumps(measure(Path(folder), command)))
        finally:
            command("down")


if __name__ == "__main__":
    main()
