# Bug C145: open.
# Symptom: "is dead: its last handle was dropped"
"""A call replaces its actor's helper, and is then given up. The actor goes on as if it had not been called, but the
helper that it has got back is dead. That should have its state. The control keeps the old handle until it ends."""

from _tools import *


@ray.remote(num_cpus=1)
class Helper:
    count = 0

    def add(self):
        self.count += 1
        return self.count

    def warm_up(self):
        time.sleep(30)


@ray.remote
class Supervisor:
    def __init__(self):
        self.helper = Helper.remote()

    def add(self):
        return ray.get(self.helper.add.remote())

    def pid(self):
        return os.getpid()

    def replace(self, keeps_old):
        _old = self.helper if keeps_old else None
        self.helper = Helper.remote()
        ray.get(self.helper.warm_up.remote())


def main():
    start(3, 2)
    supervisor = Supervisor.options(max_restarts=-1, max_task_retries=0).remote()
    assert get([supervisor.add.remote() for _ in range(3)]) == [1, 2, 3]
    pid = get(supervisor.pid.remote())
    replacing = supervisor.replace.remote(CONTROL)
    time.sleep(3)
    os.kill(pid, signal.SIGKILL)
    ray.wait([replacing], timeout=40)
    try:
        got = get(supervisor.add.remote())
    except ray.exceptions.RayError as error:
        got = repr(str(error)[-200:])
    return differs(got, 4)


run(main)
