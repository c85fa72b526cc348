"""Where a step is running: its process, its machine and its node.

These are always told as they are now, since a stale one could reach a system call or a placement. So a replay may well
give another in a call or a reply, and the parts of a value that held one are left out when the two are compared.
"""

from __future__ import annotations

import collections
import functools
import itertools
import re
import threading
from collections.abc import Callable, Iterable, Iterator
from typing import Any, TypeVar

from upwell._canonical.forms import Reduced, compared_as
from upwell._native import Recorder, stand_in
from upwell._process import process
from upwell._recording import recall, record, replayed, site_of
from upwell._serialization import dumps

T = TypeVar("T")

_MAX_PARTS = 256
"""Of one value. A location is seldom found any deeper in."""
_MAX_CHARACTERS = 4096
_SITE = site_of("location") >> 1
_THREADS_FLAG, _THREADS_PLACES = site_of("thread sent a location"), site_of("where it was")

told: dict[Any, Callable[[], Any] | None] = {}
"""Each location that this process's code has learnt, and how to ask again. With None it is an earlier process's.

Any thread may add to it, so copy it before going through it."""
readers: dict[bytes, collections.Counter[int]] = {}
"""For each step that may know one, how many values each of its branches has sent since."""
reruns: set[bytes] = set()
"""The steps under way that an earlier attempt began, which may have known one. An actor with threads is always here."""


class _Thread(threading.local):
    has_tape = False


_thread = _Thread()


def watch_thread() -> None:
    """For an actor's own thread. Its tape is read in order, so every value is looked at, whatever has been told."""
    _thread.has_tape = True
    reruns.add(b"threads")


def tell(ask: Callable[[], T]) -> T:
    location = ask()
    if branch := Recorder.branch():
        readers.setdefault(branch.step, collections.Counter())
    if branch or _is_on_threads_tape():
        location = next((known for known in list(told) if known == location), location)
        told[location] = ask
    return location


def masked(value: Any) -> Any:
    """What to pickle in the value's place. Call it only if anything has been `told`, or there are `reruns`."""
    branch = Recorder.branch()
    if not branch:
        return _masked_for_thread(value) if _is_on_threads_tape() else value
    # A number may equal a PID by chance, and in only one of two attempts. So a replay masks what the first run did. It
    # need not have asked at the same point, or at all, if what asked was an import or filled a cache.
    if Recorder.is_replaying() and (past := recall(_site_by_content(value))):
        ((number, places, known),) = past
        readers.setdefault(branch.step, collections.Counter())[branch.id] = number
        recall(_SITE + number)
    elif told and (process.actor or branch.step in readers):
        sent = readers.setdefault(branch.step, collections.Counter())
        sent[branch.id] += 1
        places, known = _places_to_mask(value, sent[branch.id]), tuple(told)
    else:
        return value
    return _mask(value, places, known)


def _is_on_threads_tape() -> bool:
    return _thread.has_tape and Recorder.is_recording()


def _masked_for_thread(value: Any) -> Any:
    """The first run decides which parts are masked, since a number may equal a PID in only one of two attempts."""
    present = tuple(told)
    places = [place for place, part in enumerate(_first_parts(value)) if _is_location(part)] if present else []
    if not Recorder.decide(_THREADS_FLAG, bool(places)):
        return value
    places, past = replayed(_THREADS_PLACES, lambda: (places, present))
    return _mask(value, places, tuple(dict.fromkeys(past + present)))


def _mask(value: Any, places: list[int], known: Iterable[Any]) -> Any:
    if not places:
        return value
    rest = _without(value, set(places), _pattern(tuple(known)), itertools.count())
    return Reduced(compared_as(stand_in(dumps(rest)), value))


def _places_to_mask(value: Any, number: int) -> list[int]:
    """For the value of this number among those that a branch has sent since it learnt of a location."""
    past = recall(_SITE + number)
    if not past and Recorder.is_replaying():
        return []
    places = [place for place, part in enumerate(_first_parts(value)) if _is_location(part)]
    if past:
        return list(past[0]) if set(places).intersection(past[0]) else []
    if places:
        record(_SITE + number, places)
        record(_site_by_content(value), (number, places, list(told)))
    return places


def _site_by_content(value: Any) -> int:
    """Only numbers and text can be taken for a location. An integer's own hash is quick, whatever its size."""
    parts = [
        hash(part) if type(part) is int else part if _is_short_text(part) else None for part in _first_parts(value)
    ]
    return site_of("location", parts)


def _first_parts(value: Any) -> Iterator[Any]:
    return itertools.islice(_parts(value), _MAX_PARTS)


def _is_short_text(part: Any) -> bool:
    return isinstance(part, str) and len(part) < _MAX_CHARACTERS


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


def _without(value: Any, places: set[int], pattern: re.Pattern[str], numbers: Iterator[int]) -> Any:
    place = next(numbers)
    if place in places:
        return re.sub(r"\d+", "", pattern.sub("", value)) if isinstance(value, str) else None
    members = _members(value) if place < _MAX_PARTS else None
    return value if members is None else [_without(member, places, pattern, numbers) for member in members]


def _is_location(part: Any) -> bool:
    return bool(_pattern(tuple(told)).search(part)) if _is_short_text(part) else type(part) is int and part in told


@functools.lru_cache(16)
def _pattern(locations: Iterable[Any]) -> re.Pattern[str]:
    names = "|".join(re.escape(str(location)) for location in locations)
    return re.compile(rf"(?<![0-9A-Za-z])({names})(?![0-9A-Za-z])")
