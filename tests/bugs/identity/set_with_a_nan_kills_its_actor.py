# Bug R2006: fixed.
"""An actor numbers the categories of a column that has a missing value, by `enumerate(set(column))`. A NaN is hashed by
its address, and `hashing_of` takes every float for repeatable (R1404). After one death the actor is dead for good
(B3, B7)."""

from tools.shared_folder import *


@ray.remote(num_cpus=0)
class Encoder:
    def fit(self, column):
        self.codes = {str(value): code for code, value in enumerate(set(column))}
        return self.codes

    def encode(self, value):
        return self.codes[value]


def main():
    _, doomed, _ = cluster()
    column = np.array([1.5, 2.5, np.nan, 7, 9, np.nan, 12, 20, 31])
    actors = [on(doomed, Encoder).remote() for _ in range(10)]
    codes = get([actor.fit.remote(column) for actor in actors])
    kill(doomed)
    return differs([answer(actor.encode.remote("7.0")) for actor in actors], [it["7.0"] for it in codes])


run(main)
