# Bug O420: fixed.
"""A node alone is killed, or its workers' template, or both. An actor's simulator lives on, and is stepped again by the
replay on a node of the same machine. Right: the steps go on from 4."""

from tools.simulator_server import *


def killing(*generations):
    """The worker's parent is its template, and that one's is its node."""

    def fault(worker):
        victims = [worker.parents()[generation] for generation in generations]
        for how in signal.SIGSTOP, signal.SIGKILL:
            for victim in victims:
                victim.send_signal(how)
        psutil.wait_procs([worker], 10)

    return fault


def main():
    start(4)
    got = {}
    for name, generations in ("node", [1]), ("template", [0]), ("both", [0, 1]):
        got[name] = steps_after(killing(*generations), "--daemon")
        cli("up")
    return differs(got, {name: [4, 5, 6] for name in got})


run(main)
