"""Seconds to install a `runtime_env`'s packages on three nodes: `python -m benchmarks.environments [PACKAGES ...]`.

Each package has 50 files of 20 kB, and comes from an index on loopback. It needs `unshare`, as the tests do.
"""

import contextlib
import os
import sys
import tempfile
import time
from pathlib import Path

import upwell

sys.path.append(str(Path(__file__).parent.parent / "tests"))
from packaging_tools import Index, Machines
from support import on_node

_FILES, _FILE_BYTES, _TASKS = 50, 20_000, 1000


def measure(packages: int, folder: Path) -> dict[str, float]:
    index, machines = Index(folder / "index"), Machines(folder)
    os.environ.update(PIP_INDEX_URL=index.url, PIP_CONFIG_FILE=os.devnull, UPWELL_KEY_FILE=str(machines.key))
    names = [f"package{number}" for number in range(packages)]
    for name in names:
        index.add(name, "1.0", files={f"{name}/{it}.txt": os.urandom(_FILE_BYTES // 2).hex() for it in range(_FILES)})

    def seconds(node: int, pip: list[str], count: int = 1) -> float:
        began_s = time.perf_counter()
        task = upwell.remote(runtime_env={"pip": pip}, **on_node(machines.id(node)))(lambda: sys.prefix)
        assert (set(upwell.get([task.remote() for _ in range(count)])) == {sys.prefix}) != bool(pip)
        return time.perf_counter() - began_s

    with contextlib.ExitStack() as stack:
        stack.callback(index.close)
        stack.callback(machines.kill)
        machines.up()
        with upwell.init(first := machines.address.split(",")[0]):
            [seconds(node, []) for node in machines.NUMBERS]
            found = {"first task": seconds(1, names), "another node": seconds(2, names)}
            found |= {f"{_TASKS} tasks": seconds(1, names, _TASKS), "with no packages": seconds(1, [], _TASKS)}
            began_s = time.perf_counter()
            with contextlib.suppress(upwell.exceptions.RuntimeEnvSetupError):
                seconds(1, [*names, "nowhere"])
            found["a bad name"] = time.perf_counter() - began_s
        with upwell.init(first):
            return found | {"the next program": seconds(1, names)}


if __name__ == "__main__":
    for packages in map(int, sys.argv[1:] or (20, 200)):
        with tempfile.TemporaryDirectory() as folder:
            print(packages, "packages:", {name: round(it, 2) for name, it in measure(packages, Path(folder)).items()})
