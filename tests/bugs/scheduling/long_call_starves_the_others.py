# Bug L6: fixed.
"""One call of a threaded actor trains in NumPy, while a driver makes 200 small calls, one after another. Each waited
for a tenth of a second of that training, though nothing failed. They should wait for a few milliseconds of it."""

from tools.answers import *


@ray.remote(max_concurrency=2)
class Trainer:
    def __init__(self):
        self.is_stopped = False

    def train(self):
        weights, began = np.zeros(200_000), time.thread_time()
        while not self.is_stopped:
            weights += 1
        return time.thread_time() - began

    def stop(self, is_stopped):
        self.is_stopped = is_stopped


def main():
    start()
    trainer = Trainer.remote()
    training = trainer.train.remote()
    for number in range(200):
        get(trainer.stop.remote(number == 199))
    print(f"It computed for {get(training):.1f} s meanwhile")
    return get(training) > 15


run(main)
