# Bug R131: fixed.
"""An actor and a task give work to joblib's own processes, and their node dies. Those drew other numbers in the replay,
so the actor was ended, and the task returned what it had not sent. Both should be given the first results."""

from tools.placement import *


def work():
    import joblib

    pieces = (joblib.delayed(np.random.normal)(np.random.random()) for _ in range(12))
    return joblib.Parallel(2)(pieces), np.random.random()


@ray.remote(num_cpus=0)
class Keeper:
    kept = None

    def keep(self, value=None):
        self.kept = self.kept or value or work()
        return self.kept


@ray.remote
def send(ledger):
    ray.get(ledger.keep.remote(value := work()))
    Path(DIR, "sent").touch()
    while not Path(DIR, "killed").exists():
        time.sleep(0.05)
    return value


def main():
    start(3, 2)
    there = {"scheduling_strategy": on(node := another_node())}
    actor, ledger = Keeper.options(**there).remote(), Keeper.options(scheduling_strategy=on(here())).remote()
    task, first = send.options(**there).remote(ledger), get(actor.keep.remote())
    until(Path(DIR, "sent").exists)
    kill(node)
    Path(DIR, "killed").touch()
    return differs([answer(actor.keep.remote()) == first, answer(task) == get(ledger.keep.remote())], [True, True])


run(main)
