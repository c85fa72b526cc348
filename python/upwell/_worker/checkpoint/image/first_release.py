"""An image of format 35 runs the first release's engine, and does not hold it. So a copy must be at hand.

Its library is mapped from memory, and its Python files are handed to the restored process. The next image has both.
"""

from __future__ import annotations

import functools
import hashlib
import operator
import os
import shutil
import sys
from pathlib import Path
from typing import Any, NamedTuple

from upwell import _native
from upwell._core import procfs
from upwell._worker import own_source
from upwell._worker.checkpoint.image import old_listings

_OURS = os.path.dirname(os.path.dirname(own_source.__file__))
_PROGRAM = Path(own_source.__file__).read_text() + "\nserve_first_release(kept, sources)\nwatch_old_tracebacks()"
_LISTINGS = Path(old_listings.__file__).read_text() + "\nadapt()"
_KEPT_IN = os.path.join(sys.prefix, "upwell-35")
_SOURCES_SHA256 = "094e1d8433ddb91e82bf7c04aba7d0417dab9f1eed16af624f558c9137452ab0"
_LACK = (
    "the first release of Upwell, whose engine runs in that snapshot (install the very same build beside this one: "
    f"`pip install --no-deps --target {_KEPT_IN} WHEEL`, or copy its folder `upwell` there)"
)


class Engine(NamedTuple):
    """What a restore must supply. It has no folder if the image holds its own engine."""

    substitutes: list[tuple[str, str]]
    folder: str = ""
    sources: dict[str, bytes] | None = None

    @property
    def lacks(self) -> list[str]:
        return [_LACK] if self.folder and self.sources is None else []

    def around(self, note: object) -> object:
        """What unpickles as the note, once it has had the restored process import from these sources.

        An image of format 35 does not name its library if that had been replaced or was a spare. Only its process can
        then tell that it is one.
        """
        scope = {"__name__": "upwell._worker.own_source", "kept": (_KEPT_IN, _LACK), "sources": self.sources}
        code = _Call(compile, _PROGRAM, os.path.join(self.folder or _OURS, "_worker", "own_source.py"), "exec")
        return _Call(operator.getitem, (_Call(exec, code, scope), note), 1)


def with_listings(note: object) -> object:
    """What unpickles as the note, once it has run `old_listings` in the restored process."""
    code = _Call(compile, _LISTINGS, old_listings.__file__, "exec")
    return _Call(operator.getitem, (_Call(exec, code, {"__name__": old_listings.__name__}), note), 1)


class _Call:
    def __init__(self, function: Any, *arguments: object) -> None:
        self._reduced = function, arguments

    def __reduce__(self) -> tuple[Any, ...]:
        return self._reduced


def engine_for(requirements: bytes) -> Engine:
    for library in map(Path, _native.image_libraries(requirements)):
        if library.match("upwell/_native.*.so"):
            return _find(requirements, library)
    return Engine([])


def _find(requirements: bytes, library: Path) -> Engine:
    kept = Path(_KEPT_IN, "upwell", library.name)
    for copy in kept, library:  # The new release may have been installed elsewhere.
        if _native.is_library_of_image(requirements, library, copy) and (sources := _sources_beside(copy)):
            return Engine([(str(library), _in_memory(copy))], str(library.parent), sources)
    # It may have been built again, and then a spare of the library will do.
    return Engine([], str(library.parent), _sources_beside(kept))


def _sources_beside(library: Path) -> dict[str, bytes] | None:
    """Only if they are all that release's. Copying them may have been cut short."""
    sources = own_source.read(str(library.parent))
    return sources if hashlib.sha256(repr(sorted(sources.items())).encode()).hexdigest() == _SOURCES_SHA256 else None


@functools.cache
def _in_memory(library: Path) -> str:
    descriptor = _native.memory_file("stand-in")
    with open(library, "rb") as original, open(descriptor, "wb", closefd=False) as copy:
        shutil.copyfileobj(original, copy)
    return procfs.link_to(descriptor)
