"""The global generators of `random` and NumPy, which are part of an actor's state."""

import random
import sys
from typing import Any


def seed(entropy: bytes) -> None:
    random.seed(entropy)
    if numpy_random := sys.modules.get("numpy.random"):
        numpy_random.seed(list(entropy))


def save() -> tuple[Any, Any]:
    numpy_random = sys.modules.get("numpy.random")
    return random.getstate(), numpy_random and numpy_random.get_state(legacy=False)


def restore(saved: tuple[Any, Any]) -> None:
    python_state, numpy_state = saved
    random.setstate(python_state)
    if numpy_state:
        sys.modules["numpy.random"].set_state(numpy_state)
