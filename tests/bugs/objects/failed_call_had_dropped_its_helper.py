# Bug C145: fixed.
"""A call replaces its actor's helper, and is then given up. The actor went on as if it had not been called, but the
helper that it got back was dead. It should have the new one. The control keeps the old handle, and gets that back."""

from tools.outcomes import *


@ray.remote(num_cpus=1)
class Helper:
    count = 0

    def add(self):
        self.count += 1
        return self.count

    def __ray_shutdown__(self):
        Path(DIR, "ended").touch()

    def warm_up(self):
        self.count = 100
        Path(DIR, "warm").touch()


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
        time.sleep(30)


def main():
    start(3, 2)
    supervisor = Supervisor.options(max_restarts=-1, max_task_retries=0).remote()
    assert get([supervisor.add.remote() for _ in range(3)]) == [1, 2, 3]
    pid = get(supervisor.pid.remote())
    replacing = supervisor.replace.remote(CONTROL)
    assert until(lambda: Path(DIR, "warm").exists() and (CONTROL or Path(DIR, "ended").exists()))
    os.kill(pid, signal.SIGKILL)
    ray.wait([replacing], timeout=40)
    try:
        got = get(supervisor.add.remote())
    except ray.exceptions.RayError as error:
        got = repr(str(error)[-200:])
    return differs(got, 4 if CONTROL else 101)


run(main)
