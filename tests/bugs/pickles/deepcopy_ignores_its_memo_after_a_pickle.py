# Bug K2002: fixed.
"""An actor with pickles clones an agent by `copy.deepcopy(agent, {id(table): table})`, the usual way to have the copy
share a part. After one death the part is copied too, so later updates silently miss the table (B5, B7).
Since K1407 the user's `id` is the old number, and the `copy` module's is the address."""

from tools.shared_folder import *


@ray.remote(checkpoint="pickle_every_call")
class Population:
    def __init__(self):
        self.table = {"visits": 0}
        self.agent = {"table": self.table, "path": []}

    def explore(self):
        import copy

        clone = copy.deepcopy(self.agent, {id(self.table): self.table})
        clone["table"]["visits"] += 1
        return self.table["visits"]


def main():
    _, doomed, _ = cluster()
    actor = on(doomed, Population).remote()
    counts = [get(actor.explore.remote()) for _ in range(3)]
    kill(doomed)
    counts += [answer(actor.explore.remote()) for _ in range(3)]
    return differs(counts, [1, 2, 3, 4, 5, 6])


run(main)
