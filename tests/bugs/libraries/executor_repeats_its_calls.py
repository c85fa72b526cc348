# Bug G159: fixed.
"""The calls of an `Executor` that had waited for a place were no step's. A task's replay made them again. An actor
died in its own if it had cancelled some, or had polled a `Pool`'s result that has a callback."""

from tools.placement import *

from upwell.util.executor import Executor
from upwell.util.multiprocessing import Pool


@ray.remote(num_cpus=0)
class Counter:
    count = 0

    def add(self, by=1):
        self.count += by
        return self.count


def bump(counter):
    time.sleep(0.05)
    return ray.get(counter.add.remote())


@ray.remote(num_cpus=0)
def fan_out(counter, folder):
    with Executor(2) as pool:
        list(pool.map(bump, [counter] * 10))
    Path(folder, "done").touch()
    until(Path(folder, "go").exists)


@ray.remote(num_cpus=0, on_divergence="fail")
class User:
    def cancel(self, counter):
        with Executor(1) as pool:
            self.futures = [pool.submit(bump, counter) for _ in range(20)]
            self.futures[1].result()
            pool.shutdown(cancel_futures=True)

    def poll(self, _counter):
        self.futures, self.pool, polls = [], Pool(1), 0
        result = self.pool.apply_async(time.sleep, [0.3], callback=str)
        while not result.ready():
            polls += 1
            time.sleep(0.01)
        return polls

    def read(self):
        return [future.cancelled() or future.result() for future in self.futures]


def main():
    start(3, 2)
    there = {"scheduling_strategy": on(node := another_node())}
    tasks, actors = (Counter.options(scheduling_strategy=on(here())).remote() for _ in range(2))
    task = fan_out.options(**there).remote(tasks, DIR)
    users = {way: User.options(**there).remote() for way in ("cancel", "poll")}
    get([getattr(user, way).remote(actors) for way, user in users.items()])

    def look():
        return [answer(user.read.remote(), 40) for user in users.values()], get(actors.add.remote(0))

    before = look()
    assert until(Path(DIR, "done").exists)
    kill(node)
    Path(DIR, "go").touch()
    return differs((answer(task), get(tasks.add.remote(0)), look()), (None, 10, before))


run(main)
