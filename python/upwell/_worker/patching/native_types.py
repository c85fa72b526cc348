"""Changes a native type, which refuses `setattr`."""

from __future__ import annotations

import ctypes
import gc
from collections.abc import Mapping


def set_attributes(kind: type, attributes: Mapping[str, object]) -> None:
    """Python's cache of lookups does not own what it holds, and another thread may use it until it has been cleared.
    So the old attributes must live until then."""
    namespace = gc.get_referents(vars(kind))[0]
    old = list(namespace.values())
    namespace.update(attributes)
    ctypes.pythonapi.PyType_Modified(ctypes.py_object(kind))
    del old
