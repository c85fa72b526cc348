# Bug O4: fixed.
"""A Slurm job is suspended for six minutes and resumed, the first machine a second after the others. Those take the
script for gone, and erase their nodes. The script should finish. To save waiting, the launchers' clocks are moved on
while they are stopped."""

import contextlib

from tools.commands import *

CLOCK = """
    import os, sys, time

    if any(word.endswith("slurm") for word in sys.orig_argv):
        real = time.monotonic
        time.monotonic = lambda: real() + 360 * os.path.exists("later")
"""
TRAIN = """
    import time
    from pathlib import Path
    import ray

    @ray.remote
    class Counter:
        count = 0

        def add(self):
            self.count += 1
            return self.count

    counter = Counter.remote()
    for step in range(60):
        count = ray.get(counter.add.remote())
        Path("begun").touch()
        time.sleep(0.1)
    print(count)
"""


def main():
    (WORK / "clock").mkdir()
    script("clock/sitecustomize.py", CLOCK)
    os.environ["PYTHONPATH"] += f"{os.pathsep}{WORK / 'clock'}"
    tasks = [srun_task(rank, 3, script("train.py", TRAIN)) for rank in range(3)]
    assert until((WORK / "begun").exists, 60)
    time.sleep(3)
    machines = [[root, *root.children(recursive=True)] for root in (psutil.Process(task.pid) for task in tasks)]
    for process in sum(machines, []):
        process.suspend()
    if not CONTROL:
        (WORK / "later").touch()
    time.sleep(3)
    for group in machines[1] + machines[2], machines[0]:
        for process in filter(psutil.Process.is_running, group):
            with contextlib.suppress(psutil.NoSuchProcess):
                process.resume()
        time.sleep(1)
    folders = len([path for path in WORK.glob("tmp/upwell-*") if (path / "log").exists()])
    status, out, _ = finish(tasks[0], 40)
    print(f"{folders} of 3 nodes' folders were left; status {status}, output {out!r}; expected 0 and 60")
    return (status, out) != (0, "60\n")


run(main)
