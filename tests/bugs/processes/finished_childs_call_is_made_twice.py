# Bug C1708: fixed.
"""A task's forked child calls an actor, and ends. Once its parent had been killed, the call was made again."""

from tools.projects import *
import multiprocessing


@ray.remote
class Counter:
    count = 0

    def add(self, more):
        self.count += more
        return self.count


def add_one():
    ray.get(ray.get_actor("counter").add.remote(1))


@ray.remote
def fork():
    (child := multiprocessing.get_context("fork").Process(target=add_one)).start()
    child.join()
    Path(DIR, "pid").write_text(str(os.getpid()))
    until(Path(DIR, "go").exists, 200)


def main():
    start(1, 2, "--copies", 1)
    counter, ref, file = Counter.options(name="counter").remote(), fork.remote(), Path(DIR, "pid")
    pid = int(until(lambda: file.exists() and file.read_text(), 100))
    if not CONTROL:
        os.kill(pid, signal.SIGKILL)
    Path(DIR, "go").touch()
    get(ref, 100)
    return differs(get(counter.add.remote(0)), 1)


run(main)
