# Bug O7701: fixed.
"""An ERROR in place of a result. One fault: every node is killed and started again, and the driver lives. A run of
Train has checkpoints and `max_failures=3`. The driver reconnects to the node that it had, and `fit` raises
`ActorDiedError` for Train's controller. Right: it goes on from its last checkpoint, as it does if the driver lands
on another node, and as the same script does under `upwell submit`. The control kills nothing.
"""

from tools.ray_libraries import *
from tools.train_run import TRAINING


def main():
    cluster(3)
    job = launch("run", TRAINING, 12)
    until(lambda: len(lines("steps")) >= 3, job=job)
    if not CONTROL:
        for node in list(harness._pids):
            signal_machine(node, signal.SIGKILL)
        time.sleep(1)
        up(3)
    status = finish(job)
    return differs((status, lines("last")), (0, ["11"]))


run(main)
