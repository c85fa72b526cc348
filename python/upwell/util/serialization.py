"""Serialisers for classes that do not pickle, and that one cannot give a `__reduce__` method."""

from __future__ import annotations

from collections.abc import Callable
from typing import Any, TypeVar

from upwell._core.serialization import custom_reducers

T = TypeVar("T")


def register_serializer(cls: type[T], *, serializer: Callable[[T], Any], deserializer: Callable[[Any], T]) -> None:
    """Has this process pickle each instance of exactly `cls` as `serializer(instance)`.

    The deserialiser travels with the value, so a reader registers nothing. A task that returns such a value must
    register too. An actor's registrations are part of its checkpoints, and are used for them.
    """
    custom_reducers[cls] = lambda instance: (deserializer, (serializer(instance),))


def deregister_serializer(cls: type) -> None:
    """Does nothing if the class has none."""
    custom_reducers.pop(cls, None)
