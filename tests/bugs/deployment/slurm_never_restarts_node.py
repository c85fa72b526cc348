# Bug O12: fixed.
"""Under `upwell slurm` on two machines, one node's process dies, though its machine and its folder are fine. Nothing
starts it again, so the script hangs and holds the allocation. "If a node dies, the script carries on." Slurm's
variables stand in for srun."""

from tools.commands import *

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
    for step in range(40):
        count = ray.get(counter.add.remote())
        Path("begun").touch()
        time.sleep(0.1)
    print(count)
"""


def main():
    tasks = [srun_task(rank, 2, script("train.py", TRAIN)) for rank in range(2)]
    assert until((WORK / "begun").exists, 60)
    if not CONTROL:
        harness._kill_all(psutil.Process(tasks[1].pid).children(recursive=True))
    status, out, _ = finish(tasks[0], 40)
    print(f"status {status}, output {out!r}; expected 0 and 40")
    return (status, out) != (0, "40\n")


run(main)
