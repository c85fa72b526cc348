# Bug F1: fixed.
"""In a program that runs ahead, an actor moves one file in each call while its node can save nothing. The node loses
its disk, and the calls are made again. They raise FileNotFoundError, as their files have moved. Right: each returns."""

from pathlib import Path

from harness import *
from harness import _pids
from upwell.util.scheduling_strategies import NodeAffinitySchedulingStrategy

FILES = 3


@ray.remote
class Mover:
    def move(self, number):
        os.rename(f"{DIR}/{number}.new", f"{DIR}/{number}.done")
        return number


def is_running(pid):
    try:
        return psutil.Process(pid).status() != psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return False


def main():
    ray.init(address=up(), run_ahead=True)
    for number in range(FILES + 1):
        Path(DIR, f"{number}.new").touch()
    here = ray.get_runtime_context().get_node_id()
    mover = Mover.options(scheduling_strategy=NodeAffinitySchedulingStrategy(here, soft=True)).remote()
    get(mover.move.remote(FILES))

    # Sockets would keep what a frozen node is sent, so the others are killed, and started again from their disks.
    others = [node for node in _pids if node != here]
    for node in others:
        os.kill(_pids[node], signal.SIGSTOP)
    moved = [mover.move.remote(number) for number in range(FILES)]
    until(Path(DIR, f"{FILES - 1}.done").exists, 1)
    for node in here, *others:
        kill(node)
    if CONTROL:
        for node in others:
            os.kill(_pids[node], signal.SIGCONT)
    else:
        assert until(lambda: not any(map(is_running, _pids.values())))
        shutil.rmtree(f"{DIR}/node-{int(here, 16)}")
        up()
    return differs(get(moved), list(range(FILES)))


run(main)
