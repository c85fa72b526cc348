"""Where a step is running: its process, its machine and its node.

These are always told as they are now, since a stale one could reach a system call or a placement. So a replay may well
give another in a call or a reply, and the parts of a value that held one are left out when the two are compared.
"""

from __future__ import annotations

import collections
import itertools
import re
from collections.abc import Callable, Iterator
from typing import Any, TypeVar

from upwell._canonical.forms import Reduced, compared_as
from upwell._native import Recorder, stand_in
from upwell._process import process
from upwell._recording import recall, record, site_of
from upwell._serialization import dumps

T = TypeVar("T")

_MAX_PARTS = 256
"""Of one value. A location is seldom found any deeper in."""
_SITE = site_of("location") >> 1

told: dict[Any, Callable[[], Any] | None] = {}
"""Each location that this process's code has learnt, and how to ask again. With None it is an earlier process's."""
readers: dict[bytes, collections.Counter[int]] = {}
"""For each step that may know one, how many values each of its branches has sent since."""


def tell(ask: Callable[[], T]) -> T:
    location = ask()
    if branch := Recorder.branch():
        readers.setdefault(branch.step, collections.Counter())
        location = next((known for known in told if known == location), location)
        told[location] = ask
    return location


def masked(value: Any) -> Any:
    """What to pickle in the value's place. Call it only if anything has been `told`."""
    branch = Recorder.branch()
    if not branch or not (process.actor or branch.step in readers):
        return value
    sent = readers.setdefault(branch.step, collections.Counter())
    sent[branch.id] += 1
    # A number may equal a PID by chance, and in only one of two attempts. So a replay masks what the first run did.
    site = _SITE + sent[branch.id]
    places: list[int]
    if past := recall(site):
        (places,) = past
    elif Recorder.is_replaying():
        return value
    elif places := [place for place, part in zip(range(_MAX_PARTS), _parts(value), strict=False) if _is_location(part)]:
        record(site, places)
    else:
        return value
    return Reduced(compared_as(stand_in(dumps(_without(value, set(places), itertools.count()))), value))


def _members(value: Any) -> list[Any] | None:
    if isinstance(value, dict):
        return list(itertools.chain.from_iterable(value.items())) if len(value) <= _MAX_PARTS else None
    if isinstance(value, list | tuple):
        return list(value) if len(value) <= _MAX_PARTS else None
    return (
        [type(value).__name__, vars(value)]
        if hasattr(type(value), "__dataclass_fields__") and hasattr(value, "__dict__")
        else None
    )


def _parts(value: Any) -> Iterator[Any]:
    yield value
    for member in _members(value) or ():
        yield from _parts(member)


def _without(value: Any, places: set[int], numbers: Iterator[int]) -> Any:
    place = next(numbers)
    if place in places:
        return re.sub(r"\d+", "", _pattern().sub("", value)) if isinstance(value, str) else None
    members = _members(value) if place < _MAX_PARTS else None
    return value if members is None else [_without(member, places, numbers) for member in members]


def _is_location(part: Any) -> bool:
    if isinstance(part, str):
        return len(part) < 4096 and bool(_pattern().search(part))
    return type(part) is int and part in told


def _pattern() -> re.Pattern[str]:
    names = "|".join(re.escape(str(location)) for location in told)
    return re.compile(rf"(?<![0-9A-Za-z])({names})(?![0-9A-Za-z])")
