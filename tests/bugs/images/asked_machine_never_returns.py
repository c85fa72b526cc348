# Bug G1: fixed.
"""A machine dies for good while it is being asked whether it could restore an actor's image. The question waits for
that machine for ever, and the user is warned of a task that is not theirs. Right: nothing of the program is left."""

from harness import *
from harness import _pids


@ray.remote
class Trainer:
    def train(self, seconds):
        while time.thread_time() < seconds:
            pass
        return 1


def listed(kind, name):
    return [row for row in json.loads(cli("list", kind, "--json")) if name in json.dumps(row)]


def left():
    return listed("actors", "Trainer") + listed("tasks", "check_snapshot")


def main():
    start()
    trainer = Trainer.remote()
    get(trainer.train.remote(0))
    here = {node_of("actors", "Trainer"), ray.get_runtime_context().get_node_id()}
    other = next(node for node in _pids if node not in here)
    for worker in psutil.Process(_pids[other]).children(recursive=True):
        worker.suspend()  # The node stays alive, and so is asked, but cannot answer.

    trained = trainer.train.remote(4)
    assert until(lambda: any(other in json.dumps(row) for row in listed("tasks", "check_snapshot")))
    kill(other)
    get(trained)
    ray.shutdown()

    until(lambda: not left(), 30)
    return differs(left(), [])


run(main)
