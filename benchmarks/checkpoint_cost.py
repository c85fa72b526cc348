"""How long an actor takes to pickle a checkpoint, for a few kinds of state: `python -m benchmarks.checkpoint_cost`."""

import timeit

import upwell
from benchmarks.training import work

ITEMS = 100_000
ROUNDS = 5


class Holder:
    def __init__(self, make=int):
        self.held = make()


class Item:
    def __init__(self, number):
        self.number = number


def time_saves_s(_instance, count):
    from upwell._core.process import process

    assert process.actor.save()
    return min(timeit.repeat(process.actor.save, number=count, repeat=ROUNDS)) / count


def main():
    upwell.init(num_cpus=2)
    cases = {
        "one integer": (Holder, [], 500),
        "the main job's simulator": (work.Simulator, [work.Setup("upwell", False, 1, None), 0], 500),
        "small dicts": (Holder, [lambda: [{"a": number, "b": str(number)} for number in range(ITEMS)]], 2),
        "small instances": (Holder, [lambda: list(map(Item, range(ITEMS)))], 2),
    }
    for name, (cls, args, count) in cases.items():
        took_s = upwell.get(
            upwell.remote(checkpoint="pickle")(cls).remote(*args).__ray_call__.remote(time_saves_s, count)
        )
        print(f"{name:26}{took_s * 1e6:10,.0f} µs")


if __name__ == "__main__":
    main()
