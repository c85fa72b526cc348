# Bug C13: fixed.
"""An actor reads another actor's generator, which has backpressure, and is killed part way. The producer waits for
ever for its reader, so it never takes another call. It should go on, as it does when a reader drops the generator."""

from tools.outcomes import *


@ray.remote
class Dataset:
    @ray.method(_generator_backpressure_num_objects=2)
    def rows(self):
        yield from range(20)

    def size(self):
        return 20


@ray.remote
class Reader:
    def begin(self, dataset):
        self.rows = dataset.rows.remote()
        return ray.get(next(self.rows))

    def drop(self):
        del self.rows


def main():
    start(3, 2)
    dataset, reader = Dataset.remote(), Reader.remote()
    get(reader.begin.remote(dataset))
    time.sleep(6)
    if CONTROL:
        get(reader.drop.remote())
    ray.kill(reader)
    return differs(answer(dataset.size.remote(), 15), 20)


run(main)
