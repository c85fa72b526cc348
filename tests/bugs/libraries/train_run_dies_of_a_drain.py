# Bug G1119: fixed.
# It needs spare cores.
# It takes a minute or so.
"""D18, B5: on SIGTERM a node hands over its work, and programs go on.

The node to which the driver is connected is drained (with `--pause`, frozen for 4 s). The driver moves on, but
`fit` raises `ActorDiedError`, though it has checkpoints and `max_failures=3`. ray-libraries.md admits this for a
node that dies, and says that in a drain Train "sees its workers die"."""

from tools.ray_libraries import *
from tools.train_run import TRAINING


def main():
    cluster(4)
    job = launch("run", TRAINING, 12)
    until(lambda: len(lines("steps")) >= 3, job=job)
    node = lines("where")[0].split()[1]
    if "--pause" in sys.argv:
        signal_machine(node, signal.SIGSTOP)
        time.sleep(4)
        signal_machine(node, signal.SIGCONT)
    else:
        drain(node)
    status = finish(job)
    print(f"status {status}, last step {lines('last')}")
    return (status, lines("last")) != (0, ["11"])


run(main)
