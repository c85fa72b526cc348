# Bug K22: fixed.
"""numexpr, for which a module stands here, starts its threads again if C's `getpid` has changed. A restored actor then
had twice as many as the library knew of, and got wrong sums."""

from harness import *
from tools.checkpoints import *

NUMEXPR = """
    import ctypes

    getpid = ctypes.CDLL(None).getpid
    wanted, running, pid = 3, 3, getpid()

    def set_num_threads(threads):
        global wanted, running, pid
        running -= wanted if wanted > 1 and pid == getpid() else 0
        running += threads if threads > 1 else 0
        before, wanted, pid = wanted, threads, getpid()
        return before

    def evaluate():
        if pid != getpid():
            set_num_threads(wanted)
        return running
"""


@ray.remote
class Evaluator:
    def threads(self):
        import numexpr

        return numexpr.evaluate()


def main():
    module("numexpr", NUMEXPR)
    os.environ["UPWELL_SNAPSHOT_INTERVAL_S"] = "0.1"
    start()
    evaluator = Evaluator.remote()
    get(evaluator.threads.remote())
    assert until(lambda: row_of("Evaluator")["restores_from"] == "snapshot")
    before = get(evaluator.threads.remote())
    lose("Evaluator")
    return differs([before, answer(evaluator.threads.remote())], [3, 3])


run(main)
