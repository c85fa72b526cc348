"""Objects whose own pickles would harm them, or would not bring them back."""

from __future__ import annotations

import copyreg
import pickle
from typing import Any


def reduce_unharmed(obj: Any) -> Any:
    """A common slip is a `__getstate__` that edits and returns `self.__dict__` itself. But this object lives on."""
    attributes = getattr(obj, "__dict__", {})
    before, reduced = dict(attributes), obj.__reduce_ex__(pickle.HIGHEST_PROTOCOL)
    if type(reduced) is tuple and len(reduced) > 2 and reduced[2] is attributes:
        reduced = (*reduced[:2], dict(attributes), *reduced[3:])
        for added in attributes.keys() - before.keys():
            del attributes[added]
        attributes.update(before)
    return reduced


def reduce_environment(environment: Any) -> tuple[Any, ...]:
    """Gymnasium's EzPickle keeps only the constructor's arguments, so its environments would silently start over.

    MuJoCo's model and data pickle in full, so there the attributes are the whole state. Other engines keep theirs where
    pickle cannot see it.
    """
    kind = type(environment)
    if not any(base.__name__ == "MujocoEnv" for base in kind.__mro__):
        raise pickle.PicklingError(f"pickling a {kind.__name__} would keep only its constructor's arguments")
    return copyreg.__newobj__, (kind,), vars(environment), None, None, _set_attributes  # type: ignore[attr-defined]


def _set_attributes(instance: Any, attributes: dict[str, Any]) -> None:
    vars(instance).update(attributes)
