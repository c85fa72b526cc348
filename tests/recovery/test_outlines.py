"""The quick check of a warm worker's variables notices every change that a look at each of them would."""

import array
import collections
import contextvars
import functools
import itertools
import queue
import random
import types
import weakref

import numpy as np
import pytest

from upwell._worker.run import cached_results, inheritance


class Settings:
    def __init__(self):
        self.rate, self.sizes = 0.5, [1, 2]


class Slotted:
    __slots__ = ("count",)

    def __init__(self):
        self.count = 1000


def count_twice(it):
    """The second number may be given the address of the one that was there at first."""
    for _ in range(2):
        it["count"] += 1


CHANGES = {
    "item": (lambda: [1, 2], lambda it: it.__setitem__(0, 3)),
    "append": (list, lambda it: it.append(None)),
    "key": (lambda: {"a": 1}, lambda it: it.update(b=it.pop("a"))),
    "number": (lambda: {"count": int("1000")}, count_twice),
    "nested": (lambda: ({"sizes": [1]},), lambda it: it[0]["sizes"].append(2)),
    "member": (lambda: {1}, lambda it: it.add(2)),
    "attribute": (Settings, lambda it: setattr(it, "rate", 0.25)),
    "attribute's item": (Settings, lambda it: it.sizes.pop()),
    "slot": (Slotted, lambda it: setattr(it, "count", 1001)),
    "counter": (lambda: collections.Counter(a=1), lambda it: it.update("a")),
    "deque": (lambda: collections.deque([1]), lambda it: it.append(2)),
    "iterator": (itertools.count, next),
    "dice": (lambda: random.Random(0), random.Random.random),
    "array": (lambda: np.zeros(5), lambda it: it.fill(1)),
    "view": (lambda: np.zeros(6)[::2], lambda it: it.fill(1)),
    "array in a list": (lambda: [np.zeros((2, 2), order="F")], lambda it: it[0].fill(1)),
    "bytes": (lambda: bytearray(3), lambda it: it.__setitem__(2, 1)),
    "numbers": (lambda: array.array("i", [1]), lambda it: it.append(2)),
    "context": (lambda: contextvars.ContextVar("any"), lambda it: it.set(1)),
    "long list": (lambda: list(range(10_000)), lambda it: it.__setitem__(-1, 0)),
}


def shortcut_to(value):
    module, surveys = types.ModuleType("variables"), {}
    module.value = value
    inheritance._survey(("variables",), module, surveys)
    return module, inheritance._Shortcut([(module, surveys["variables",], None)])


@pytest.mark.parametrize("name", CHANGES)
def test_a_change_is_noticed(name):
    make, change = CHANGES[name]
    module, shortcut = shortcut_to(make())
    assert shortcut.finds_no_change()
    change(module.value)
    assert not shortcut.finds_no_change()


@pytest.mark.parametrize("name", CHANGES)
@pytest.mark.parametrize("size", [None, 4])
def test_so_is_one_to_a_cached_result(name, size):
    make, change = CHANGES[name]
    cached = functools.lru_cache(size)(lambda: make())
    cached_results.watch(cached)
    result = cached()
    assert not any(cached_results.has_changed_result(cached) for _ in range(2))
    change(result)
    assert cached_results.has_changed_result(cached)


def test_so_is_a_long_string_that_takes_the_address_of_another():
    module, shortcut = shortcut_to("a" * int("5000"))
    assert shortcut.finds_no_change()
    for letter in "bc":
        module.value = None
        module.value = letter * 5000
        assert not shortcut.finds_no_change()


@pytest.mark.parametrize("count", [1, 1000])
def test_a_pool_of_queues_may_change(count):
    module, shortcut = shortcut_to([])
    assert shortcut.finds_no_change()
    module.value += [queue.SimpleQueue() for _ in range(count)]
    assert shortcut.finds_no_change()
    module.value.append(1)
    assert not shortcut.finds_no_change()


def test_it_keeps_no_variable_alive():
    module, shortcut = shortcut_to([Settings()])
    assert shortcut.finds_no_change()
    part = weakref.ref(module.value[0])
    module.value = None
    assert part() is None
    assert not shortcut.finds_no_change()
