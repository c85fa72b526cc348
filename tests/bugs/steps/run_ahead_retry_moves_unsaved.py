# Bug F1: fixed.
"""In a program that runs ahead, an actor is about to move a file and to add to a map, while its node can save nothing.
Its worker is killed, and the retry makes the change with nothing saved. The node loses its disk, and the call is made
again: the move raises FileNotFoundError, and the map counts two. Right: each is done once."""

from pathlib import Path

from harness import *
from harness import _pids
from upwell.util.scheduling_strategies import NodeAffinitySchedulingStrategy


@ray.remote
class Mover:
    def act(self):
        os.rename(f"{DIR}/job.new", f"{DIR}/job.done")
        return 1

    def pid(self):
        return os.getpid()


@ray.remote
class Counter:
    def __init__(self):
        self.counts = np.memmap(f"{DIR}/counts", np.int64, "w+", shape=(1,))

    def act(self):
        self.counts[0] += 1
        return int(self.counts[0])

    def pid(self):
        return os.getpid()


def is_running(pid):
    try:
        return psutil.Process(pid).status() != psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return False


def outcome(ref):
    try:
        return get(ref)
    except FileNotFoundError:
        return "FileNotFoundError"


def main():
    ray.init(address=up(), run_ahead=True)
    Path(DIR, "job.new").touch()
    here = ray.get_runtime_context().get_node_id()
    place = {"scheduling_strategy": NodeAffinitySchedulingStrategy(here, soft=True)}
    actors = [Mover.options(**place).remote(), Counter.options(**place).remote()]
    workers = get([actor.pid.remote() for actor in actors])

    others = [node for node in _pids if node != here]
    for node in others:
        os.kill(_pids[node], signal.SIGSTOP)
    calls = [actor.act.remote() for actor in actors]
    time.sleep(0.3)  # For each to wait for its save.
    for worker in workers:
        os.kill(worker, signal.SIGKILL)
    until(lambda: Path(DIR, "job.done").exists() and np.fromfile(f"{DIR}/counts", np.int64).any(), 1.5)
    for node in here, *others:
        kill(node)
    assert until(lambda: not any(map(is_running, _pids.values())))
    shutil.rmtree(f"{DIR}/node-{int(here, 16)}")
    up()
    return differs([outcome(call) for call in calls], [1, 1])


run(main)
