# Bug C2: fixed.
"""An actor keeps a ref in a cache that its `__upwell_save__` leaves out, since it can be made again. No fault. After
the first checkpoint the living actor's own ref raises ObjectExpiredError. It should stay readable while the actor
has it."""

from tools.outcomes import *


@ray.remote
class Model:
    def __init__(self):
        self.weights, self.shared = np.ones(100_000), None

    def __upwell_save__(self):
        return self.weights, self.shared if CONTROL else None

    def __upwell_restore__(self, saved):
        self.weights, self.shared = saved

    def total(self):
        if self.shared is None:
            self.shared = ray.put(self.weights)
        return int(ray.get(self.shared).sum())


def main():
    start(3, 2)
    model = Model.remote()
    for _ in range(20):
        if (got := answer(model.total.remote())) != 100_000:
            break
        time.sleep(0.4)
    return differs(got, 100_000)


run(main)
