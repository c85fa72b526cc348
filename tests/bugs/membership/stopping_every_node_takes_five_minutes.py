# Bug O1212: fixed.
"""Every node gets SIGTERM within a second, as from `kubectl scale --replicas=0` or `systemctl stop` everywhere, which
an upgrade needs. The node whose drain was granted first is left alone, with no leader and nobody to hand over to, and
stays "draining" for the whole 300 s. (With the signals sent back to back, it showed in about half of the tries.)

Promise: D18, on SIGTERM a node hands over and exits; departure.rs: it stays "only if... others go on that need this
one". Right answer: it exits within about 10 s of losing its leader. `--control` leaves the others running."""

from tools.loopback_nodes import *


def main():
    nodes = Nodes(3)
    nodes.script("import time\nray.remote(resources={'n3': 1})(lambda: time.sleep(5)).remote()\ntime.sleep(1)")
    nodes.processes[3].terminate()
    time.sleep(0.5)
    for n in () if CONTROL else (1, 2):
        nodes.processes[n].terminate()
    has_exited = until(lambda: nodes.processes[3].poll() is not None, 60)
    print(
        "node 3",
        "has exited" if has_exited else "is still there 60 s after SIGTERM; the nodes' statuses:",
        [it.poll() for it in nodes.processes.values()],
    )
    return not has_exited


run(main)
