# Bug R2350: fixed.
"""Actors reply with the hash of a built-in class, the order of nested sets of those, and their process group. Their
node dies, and each dies in its replay. They should keep what they had replied."""

from tools.shared_folder import *

KINDS = int, str, float, bytes, list, dict, set, tuple, complex, range, slice, map
QUESTIONS = [
    lambda: hash(int) % 1_000_003,
    lambda: [it[0][0].__name__ for it in {((kind,), 0) for kind in KINDS}],
    lambda: [str(it) for it in {frozenset([kind]) for kind in KINDS}],
    lambda: os.getpgid(0),
]


@ray.remote(num_cpus=0)
class Keeper:
    def ask(self, question):
        self.kept = question()
        return self.kept

    def read(self):
        return self.kept


def main():
    _, doomed, _ = cluster()
    keepers = [on(doomed, Keeper).remote() for _ in QUESTIONS]
    told = get([keeper.ask.remote(question) for keeper, question in zip(keepers, QUESTIONS)])
    kill(doomed)
    return differs([answer(keeper.read.remote()) for keeper in keepers], told)


run(main)
