"""Runs programs of many shapes on an instrumented build, and writes the profile that guides the product's.

    make profile

The main job is not among them. A worker is killed and never exits, so it could not write its own counters. They are
read from the memory of every process as it runs, and this one writes their sums.
"""

import contextlib
import ctypes
import importlib.util
import io
import os
import subprocess
import sys
import tempfile
import time

import numpy as np
import psutil

SHAPES = "-m benchmarks.shapes --nodes 3 --cores 6"
PROGRAMS = [
    f"{SHAPES} --seconds 0.5 one_driver wait chain nested hot_actor arguments_10kB arguments_1MB chain_100kB",
    f"{SHAPES} --seconds 3 one_at_a_time stepped_actors fibonacci returned_refs",
    "-m deploy.guided.shop",
    "examples/parameter_server.py",
]
PROFILE = os.path.join(os.path.dirname(__file__), "upwell.profdata")
# Each program's counts are scaled to this sum, or the one that does most in bulk would make all other code seem cold.
COUNTS_EACH = 10**10
LOOK_GAP_S = 0.25
SET_CHILD_SUBREAPER = 36


class Counters:
    def __init__(self) -> None:
        package = importlib.util.find_spec("upwell").submodule_search_locations[0]
        (self._library,) = (os.path.realpath(it.path) for it in os.scandir(package) if it.name.endswith(".so"))
        sections = subprocess.check_output(["readelf", "--sections", "--wide", self._library], text=True)
        _, address, _, size, *_ = sections.partition(" __llvm_prf_cnts ")[2].split()
        self._offset, self._size_bytes = int(address, 16), int(size, 16)

    def address_in(self, pid: int) -> int:
        with open(f"/proc/{pid}/maps") as maps:
            first = next(line for line in maps if line.rstrip().endswith(self._library))
        return int(first.partition("-")[0], 16) + self._offset

    def read(self, pid: int) -> np.ndarray:
        with io.FileIO(f"/proc/{pid}/mem") as memory:
            data = os.pread(memory.fileno(), self._size_bytes, self.address_in(pid))
        return np.frombuffer(data, np.uint64, self._size_bytes // 8)


def count(program: str, counters: Counters) -> np.ndarray:
    """A fork begins with its parent's counts, so only what a process adds after it was first seen counts."""
    first, last = {}, {}
    child = subprocess.Popen([sys.executable, *program.split()])
    while child.poll() is None:
        time.sleep(LOOK_GAP_S)
        for process in psutil.Process().children(recursive=True):
            with contextlib.suppress(OSError, StopIteration, ValueError):
                last[process] = counters.read(process.pid)
                first.setdefault(process, last[process])
    if child.returncode:
        sys.exit(f"{program} has failed.")
    counts = sum(np.maximum(last[it], first[it]) - first[it] for it in last)
    return counts * np.uint64(max(1, COUNTS_EACH // int(counts.sum())))


def write_raw(path: str, sums: np.ndarray, counters: Counters) -> None:
    """The instrumentation writes its counters as a process exits."""
    if not (child := os.fork()):
        os.environ["LLVM_PROFILE_FILE"] = path
        importlib.import_module("upwell._native")
        ctypes.memmove(counters.address_in(os.getpid()), sums.ctypes.data, sums.nbytes)
        ctypes.CDLL(None).exit(0)
    os.waitpid(child, 0)


def main() -> None:
    os.environ["LLVM_PROFILE_FILE"] = os.devnull
    ctypes.CDLL(None).prctl(SET_CHILD_SUBREAPER, 1, 0, 0, 0)  # Nodes leave the command that has started them.
    counters = Counters()
    sums = sum(count(program, counters) for program in PROGRAMS)
    with tempfile.TemporaryDirectory() as folder:
        write_raw(raw := f"{folder}/sums.profraw", sums, counters)
        subprocess.run(["llvm-profdata", "merge", "--sparse", "--output", PROFILE, raw], check=True)


if __name__ == "__main__":
    main()
