"""The results that `functools.cache` keeps. They are state if they were drawn at random, or have been changed since."""

from __future__ import annotations

import functools
import gc
import inspect
from typing import Any

from upwell._worker.effects.files import descriptors

CACHE = type(functools.cache(id))
Entry = tuple[tuple[Any, ...], Any]
"""The arguments and the result."""

_ABOUT_THE_PROCESS = frozenset({"get_runtime_context", "getpid", "gethostname", "O_RDONLY", "O_WRONLY", "O_RDWR"})


def is_state(cached: Any) -> bool:
    """What a function has found out about its process is better found out again."""
    if type(cached) is not CACHE:
        return False
    code = getattr(inspect.unwrap(cached), "__code__", None)
    return code is None or _ABOUT_THE_PROCESS.isdisjoint(code.co_names)


def can_fill(cached: Any) -> bool:
    code = getattr(cached.__wrapped__, "__code__", None)
    return code is not None and not code.co_freevars and not cached.cache_parameters()["typed"]


def holds_descriptors(cached: Any) -> bool:
    """Then it too is better filled again, however deep in its function they were opened."""
    function = inspect.unwrap(cached)
    function = vars(function).get("__init__") if isinstance(function, type) else function
    return getattr(function, "__code__", None) in descriptors.openers


def entries_of(cached: Any) -> list[Entry]:
    """From the least recently used. Only the collector is shown them."""
    referents = gc.get_referents(cached)
    table, *_ = (it for it in reversed(referents) if type(it) is dict and it is not vars(cached))
    pairs = list(table.items())
    if cached.cache_parameters()["maxsize"] is not None:  # Then each key is followed by its result.
        keys, rest = set(map(id, table)), iter(referents)
        pairs = [(it, next(rest)) for it in rest if id(it) in keys]
    return [(key if type(key) is tuple else (key,), result) for key, result in pairs]


def fill(cached: Any, entries: list[Entry]) -> None:
    """It takes a result only from its function, so that is given other code for a moment."""
    cached.cache_clear()
    function = cached.__wrapped__
    real = function.__code__, function.__kwdefaults__
    function.__code__ = (lambda *_, _result, **__: _result).__code__
    for key, result in entries:
        function.__kwdefaults__ = {"_result": result}
        mark = next((place for place, part in enumerate(key) if part is KEYWORD_MARK), len(key))
        cached(*key[:mark], **dict(zip(key[mark + 1 :: 2], key[mark + 2 :: 2], strict=True)))
    function.__code__, function.__kwdefaults__ = real


def _find_keyword_mark() -> Any:
    cached: Any = functools.cache(dict)
    cached(name=None)
    return entries_of(cached)[0][0][0]


KEYWORD_MARK = _find_keyword_mark()
"""In a key, it parts the keywords and their values from the other arguments. Checkpoints know it by this name."""
