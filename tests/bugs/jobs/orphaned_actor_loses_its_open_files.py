# Bug S7200: fixed.
"""LOST, with no fault, and silent: an actor whose handle a task's function uses is ended as by `kill`.

A script has a logger actor with a text file and a gzip file open, and a `__ray_shutdown__` hook. Its tasks call the
logger through a global variable. Every call is acknowledged, and the script ends with status 0. Both files stay
empty for good, and the hook never runs. In the control the tasks get the handle as an argument, and all three files
are whole. `--put` has the handle in a value from `put`, and `--cycle` has two actors hold each other. `--private`
has no cluster. As a job (`--submit`) only the cycle shows it.
"""

import gzip
import subprocess
import sys
import time
from pathlib import Path

from harness import CONTROL, cli, new_scratch, run, until, up

SCRIPT = """
import gzip, sys
import upwell as ray

folder, how, *address = sys.argv[1:]
ray.init(*address)

@ray.remote(num_cpus=0)
class Logger:
    def __init__(self, name):
        self.name, self.lines = f"{folder}/{name}", []
        self.text, self.archive = open(self.name + ".txt", "w"), gzip.open(self.name + ".gz", "wt")

    def add(self, line):
        self.text.write(line), self.archive.write(line), self.lines.append(line)

    def keep(self, other):
        self.other = other

    def __ray_shutdown__(self):
        with open(self.name + ".hook", "w") as file:
            file.writelines(self.lines)

logger = Logger.remote("log")

@ray.remote
def by_global(number):
    ray.get(logger.add.remote(f"{number}\\n"))

@ray.remote
def by_argument(number, logger):
    ray.get(logger.add.remote(f"{number}\\n"))

if how == "put":
    config = ray.put({"logger": logger})
if how == "cycle":
    other = Logger.remote("other")
    ray.get([logger.keep.remote(other), other.keep.remote(logger)])
for number in range(5):
    ray.get(by_global.remote(number) if how == "global" else by_argument.remote(number, logger))
"""


def main():
    address, folder = up(), Path(new_scratch())
    how = "argument" if CONTROL else next((it for it in ("put", "cycle") if f"--{it}" in sys.argv), "global")
    (script := folder / "script.py").write_text(SCRIPT)
    if "--submit" in sys.argv:
        cli("submit", "--wait", script, folder, how)
    else:
        subprocess.run(
            [sys.executable, script, folder, how, "local" if "--private" in sys.argv else address], check=True
        )
    assert until(
        lambda: not [row for row in cli("list", "actors").splitlines() if "Logger" in row and "dead" not in row], 60
    )
    time.sleep(5)
    read = lambda name: (folder / name).read_bytes() if (folder / name).exists() else None
    got = [read("log.txt"), gzip.decompress(read("log.gz")), read("log.hook")]
    print(f"got {got}")
    return got != [b"0\n1\n2\n3\n4\n"] * 3


run(main)
