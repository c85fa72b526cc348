# Bug O7609: fixed.
# It takes a minute or so.
"""HANG, with no fault. The script of `upwell slurm --resume` leaves a detached actor in an endless call, as a
monitor or a server is. The job has ended with 0, and the launcher stays until the allocation's limit. Right: it
exits within the time that busy actors get. In the control the actor is not detached.
"""

from tools.lab_software import *

SCRIPT = f"""
import time, upwell

@upwell.remote(num_cpus=0, lifetime={None if CONTROL else "detached"!r})
class Monitor:
    def watch(self):
        while True:
            time.sleep(1)

monitor = Monitor.options(name="monitor").remote()
monitor.watch.remote()
"""


def main():
    task = srun_task(0, 1, "--resume", ROOT / "run", write("train.py", SCRIPT))
    wait_until(lambda: task.poll() is not None, 180)
    return differs(task.poll(), 0)


run(main)
