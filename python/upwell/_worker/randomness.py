"""The global generators of `random`, NumPy and PyTorch, which are part of an actor's state, and maybe of a task's."""

import functools
import random
import sys
from types import ModuleType
from typing import Any

from upwell._process import thread
from upwell._worker import pytorch

_GENERATORS = {"random": "_inst", "numpy.random.mtrand": "_rand"}


def watch_seeding() -> None:
    """A task that seeds a global generator must not share it with its children, which would draw its numbers."""
    pytorch.watch_for_import()
    for name in ("seed", "setstate"):
        _watch(random, name)
    if numpy_random := sys.modules.get("numpy.random"):
        for name in ("seed", "set_state"):
            _watch(numpy_random, name)


def _watch(module: ModuleType, name: str) -> None:
    original = getattr(module, name)

    @functools.wraps(original)
    def watched(*args: Any, **kwargs: Any) -> Any:
        if thread.attachment:
            thread.attachment.session.keep_children_apart()
        return original(*args, **kwargs)

    watched.__module__, watched.__qualname__ = module.__name__, name  # So it is pickled by name.
    setattr(module, name, watched)


def seed(entropy: bytes) -> None:
    pytorch.seed(int.from_bytes(entropy, "little"))
    if numpy_random := sys.modules.get("numpy.random"):
        # NumPy's own seeding runs through much of NumPy, whose pages a forked worker would have to copy.
        random.seed(entropy + b"numpy")
        *key, position = random.getstate()[1]
        try:
            numpy_random.set_state(("MT19937", key, position))
        except ValueError:  # An earlier task has put another kind of generator in its place.
            numpy_random.seed(list(entropy))
    random.seed(entropy)


def names() -> dict[int, Any]:
    """By its `id`, how to pickle each generator by name. An actor may refer to one: `self.draw = random.random`."""
    return {id(_generator(module)): (_generator, (module,)) for module in _GENERATORS if module in sys.modules}


def _generator(module: str) -> Any:
    return getattr(sys.modules[module], _GENERATORS[module])


def save() -> tuple[Any, ...]:
    numpy_random = sys.modules.get("numpy.random")
    return random.getstate(), numpy_random and numpy_random.get_state(legacy=False), pytorch.save()


def restore(saved: tuple[Any, ...]) -> None:
    python_state, numpy_state, pytorch_state = saved
    pytorch.restore(pytorch_state)
    random.setstate(python_state)
    if numpy_state:
        sys.modules["numpy.random"].set_state(numpy_state)
