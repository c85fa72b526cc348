# Bug C12: fixed.
"""A job uses one actor after another, and each needs the only GPU. Its history holds the last, in a value or for a
thread, so the next waits for ever. Each should run in turn, and again after a crash. One that a ref still leads to
should live."""

from tools.outcomes import *

import threading


@ray.remote(num_cpus=0, resources={"card": 1})
class Model:
    count = 0

    def add(self):
        self.count += 1
        return self.count


@ray.remote
def load():
    return Model.remote()


@ray.remote
def use(model, _batch=None):
    return ray.get(model.add.remote())


def returned():
    return ray.get(ray.get(load.remote()).add.remote())


def put():
    return ray.get(use.remote(ray.put(Model.remote())))


def beside_an_array():
    return ray.get(use.remote(Model.remote(), np.zeros(100_000)))


def kept():
    """Only a value that another value holds leads to it."""
    box = ray.put([ref := load.remote()])
    ray.get(ray.get(ref).add.remote())
    del ref
    time.sleep(1)
    return ray.get(ray.get(ray.get(box)[0]).add.remote())


@ray.remote
def sweep(mark):
    counts = [way() for way in (returned, put, beside_an_array)]
    with ray.unrecorded():
        if not CONTROL and not os.path.exists(mark):
            Path(mark).touch()
            os._exit(1)
    return [*counts, returned(), kept()]


@ray.remote(num_cpus=0)
def moving(folder):
    """Its node dies while it has the handle, so the value that this came in is then another shard's."""
    model = ray.get(load.remote())
    first = ray.get(model.add.remote())
    with ray.unrecorded():
        (folder / "holding").touch()
        while not (folder / "moved").exists():
            time.sleep(0.05)
    del model
    return first, returned()


@ray.remote
class Supervisor:
    def __init__(self):
        self.counts = []
        threading.Thread(target=self.sweep).start()

    def sweep(self):
        for _ in range(2):
            self.counts.append(ray.get(Model.remote().add.remote()))

    async def ask(self):
        return await (await load.remote()).add.remote()

    def report(self):
        return self.counts


def main():
    ray.init(address=(address := up(3, 2)))
    own = ray.get_runtime_context().get_node_id()
    victim = next(it["NodeID"] for it in ray.nodes() if it["NodeID"] != own)
    join(address, "--cpus", "1", "--resources", '{"card": 1}')
    got = [answer(sweep.remote(os.path.join(DIR, "crashed")), 40)]
    moved = moving.options(scheduling_strategy=on(victim)).remote(Path(DIR))
    assert until(Path(DIR, "holding").exists)
    kill(victim)
    Path(DIR, "moved").touch()
    got.append(answer(moved, 60))
    supervisor = Supervisor.remote()
    until(lambda: len(get(supervisor.report.remote())) == 2, 20)
    got += [get(supervisor.report.remote()), [answer(supervisor.ask.remote()) for _ in range(2)]]
    return differs(got, [[1, 1, 1, 1, 2], (1, 1), [1, 1], [1, 1]])


run(main)
