# Bug C2459: fixed.
"""For each experiment the script makes `run`, changes to it, writes an input, has a task read it, and renames it.
Each task must find its own, from the directory that the script had at init. The control names them apart."""

from harness import *


def main():
    os.chdir(first := new_scratch())
    start(1, 1)
    read, got = ray.remote(lambda folder: Path(folder, "input").read_text()), []
    for name in "abc":
        os.mkdir(folder := f"run-{name}" if CONTROL else "run")
        os.chdir(folder)
        Path("input").write_text(name)
        got.append(get(read.remote(folder)))
        os.chdir(first)
        os.rename(folder, f"done-{name}")
    return differs(got, list("abc"))


run(main)
