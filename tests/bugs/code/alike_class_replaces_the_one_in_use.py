# Bug C1611: open.
# Symptom: "got [[0, 1, 2], False],"
"""A value brings a class that is just like the one in use. That swapped its methods, with their globals, and its
sentinels. They should stay."""

from tools.projects import *

SEEN = []


class Slot:
    EMPTY = object()

    def __init__(self):
        self.value = Slot.EMPTY

    def is_empty(self):
        return self.value is Slot.EMPTY

    def note(self, number):
        SEEN.append(number)
        return list(SEEN)


@ray.remote
def note_all(refs):
    slots = ray.get(refs) if CONTROL else map(ray.get, refs)
    return [slot.note(number) for number, slot in enumerate(slots)][-1]


@ray.remote
class Keeper:
    def __init__(self, slot):
        self.slot = slot

    def is_empty(self, other=None):
        return self.slot.is_empty()


def main():
    ray.init(num_cpus=2)
    keeper, refs = Keeper.remote(Slot()), [ray.put(Slot()) for _ in range(3)]
    got = get([note_all.remote(refs), keeper.is_empty.remote(None if CONTROL else Slot())])
    return differs(got, [[0, 1, 2], True])


run(main)
