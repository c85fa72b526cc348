"""Tells a process of a pool with an initialiser which objects in a new global it has had already, in another.

Each global is sent when a function first needs it, as a copy. Only the driver can see that two hold the same object.
"""

from __future__ import annotations

import contextlib
from types import FunctionType
from typing import Any

from upwell._core.serialization import Pickler
from upwell.util.multiprocessing.scopes import has_name, parts_of


class Labeller:
    def __init__(self) -> None:
        self._objects: list[Any] = []
        """Each one's place is its label."""
        self._places: dict[int, int] = {}
        self._classes: dict[type, int] = {}
        self._latest: dict[Any, tuple[Any, list[int]]] = {}
        """Of each name, its value and the labels of that value's parts."""

    def __setstate__(self, state: dict[str, Any]) -> None:
        vars(self).update(state, _places={id(it): place for place, it in enumerate(state["_objects"])})

    def label(self, function: Any, sent: frozenset[Any]) -> tuple[dict[int, Any], frozenset[Any]]:
        """Returns the objects in the names that have not been `sent`, and all that will have been after this."""
        finder = _NameFinder(sent, self._classes)
        with contextlib.suppress(Exception):  # Its submission will say why.
            finder.payload(function)
        labels = [label for name, value in finder.new.items() for label in self._labels_in(name, value)]
        return {label: self._objects[label] for label in labels}, sent.union(finder.new) if finder.new else sent

    def _labels_in(self, name: Any, value: Any) -> list[int]:
        if name not in self._latest or self._latest[name][0] is not value:
            # What is made only to be pickled is another object each time.
            once, again = parts_of(value, self._classes), parts_of(value, self._classes)
            self._latest[name] = value, [self._label_of(part) for at, part in once.items() if at in again]
        return self._latest[name][1]

    def _label_of(self, part: Any) -> int:
        if (label := self._places.setdefault(id(part), len(self._objects))) == len(self._objects):
            self._objects.append(part)
        return label


class _NameFinder(Pickler):
    """Finds the globals, named functions and classes' attributes that travel by value. Its pickle is not used."""

    def __init__(self, sent: frozenset[Any], classes: dict[type, int]) -> None:
        super().__init__()
        self._sent, self._classes = sent, classes
        self.new: dict[Any, Any] = {}

    def reducer_override(self, obj: Any) -> Any:
        reduced = super().reducer_override(obj)
        if reduced is NotImplemented or len(reduced) < 3 or not isinstance(obj, type | FunctionType):
            return reduced
        owner: Any
        if isinstance(obj, type):
            self._classes.setdefault(obj, len(self._classes))
            owner, values = obj, reduced[2][0]
        else:
            owner, values = (
                (obj.__globals__.get("__name__"), obj.__globals__.get("__file__")),
                reduced[2][1]["__globals__"],
            )
            if has_name(obj) and (key := (obj.__code__, obj.__qualname__)) not in self._sent:
                self.new[key] = obj
        for name, value in list(values.items()):
            if (owner, name) not in self._sent:
                self.new[owner, name] = value
            elif not callable(value):
                del values[name]
        return reduced
