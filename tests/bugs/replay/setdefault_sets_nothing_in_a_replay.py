# Bug R2001: fixed.
"""An actor's constructor calls `os.environ.setdefault`, and its methods read that variable. Its first node has it, and
the next does not. The replay is told that it is set, so sets nothing, and every later call raises KeyError (B3, B7).
No run without a fault could do that. R1400 shows a former value only until its step ends."""

from tools.shared_folder import *


@ray.remote
class Simulator:
    def __init__(self):
        os.environ.setdefault("THREADS_2", "4")

    def threads(self):
        return int(os.environ["THREADS_2"])


def main():
    _, doomed, *_ = machines(**{"THREADS_{}": "4"})
    actor = on(doomed, Simulator).remote()
    get(actor.threads.remote())
    kill(doomed)
    return differs(answer(actor.threads.remote()), 4)


run(main)
