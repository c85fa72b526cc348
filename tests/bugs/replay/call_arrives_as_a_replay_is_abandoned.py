# Bug R987: fixed.
"""A threaded actor's replay differs, and it is to go on with a warning. A new call arrives just as the recorded order
of its threads is dropped, and never gets a turn. It should be answered."""

import ctypes
import itertools
import threading

from harness import *

ABANDONING = os.fsencode(f"{DIR}/abandoning")


def linger_in_abandoning():
    """As a busy machine might."""
    from upwell._worker.concurrency.logical_threads import LogicalThread

    def wake(self, real=LogicalThread.wake, library=ctypes.CDLL(None)):
        if self.turns.script.is_abandoned and library.mkdir(ABANDONING, 0o700) == 0:
            library.sleep(2)
        real(self)

    LogicalThread.wake = wake


def never_rest():
    for _ in itertools.count():
        time.sleep(3600)


@ray.remote(max_concurrency=2, on_divergence="warn")
class Moody:
    __upwell_stateless__ = ()  # With this and its thread, it has no checkpoint of any kind.

    def __init__(self):
        linger_in_abandoning()
        threading.Thread(target=never_rest, daemon=True).start()

    def nap(self):
        for _ in range(1 if ray.get_runtime_context().was_current_actor_reconstructed else 3):
            time.sleep(0.001)


def main():
    start()
    moody = Moody.remote()
    get(moody.nap.remote())
    kill(node_of("actors", "Moody"))
    assert CONTROL or until(lambda: os.path.exists(ABANDONING), 60)
    return differs(len(ray.wait([moody.__ray_ready__.remote()], timeout=40)[0]), 1)


run(main)
