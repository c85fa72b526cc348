# Bug C2459: fixed.
"""For each experiment the script makes `run`, changes to it, writes an input, has a task read it, and renames it.
Every task reads the first experiment's input. The control gives each folder its own name."""

from harness import *


def main():
    os.chdir(first := new_scratch())
    start(1, 1)
    read, got = ray.remote(lambda: Path("input").read_text()), []
    for name in "abc":
        os.mkdir(folder := f"run-{name}" if CONTROL else "run")
        os.chdir(folder)
        Path("input").write_text(name)
        got.append(get(read.remote()))
        os.chdir(first)
        os.rename(folder, f"done-{name}")
    return differs(got, list("abc"))


run(main)
