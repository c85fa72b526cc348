"""A large map of a file that its step has just made. That is all but empty, and so what it holds is cheap to save.

A replay puts it back as it was, unless the step went on to do anything by which another might have written there.
"""

from __future__ import annotations

import contextlib
import errno
import io
import os
from typing import Any, NamedTuple

from upwell._core.recording import recall, record, site_of, unrecorded
from upwell._native import Recorder
from upwell._worker.replay import input_streams, outside

_MAX_DATA_BYTES = 1 << 20
_MAX_MADE = 64


class _Made(NamedTuple):
    input_stream: Any
    token: int
    outputs: int


class _Contents(NamedTuple):
    inode: int
    size_bytes: int
    pieces: dict[int, bytes]


_made: dict[str, _Made] = {}
_unshared: dict[str, _Made] = {}
"""Those whose contents are in the log."""
put_back: set[str] = set()


def note_creation(path: str, token: int) -> None:
    _made.pop(path, None)
    if input_stream := Recorder.input_stream():
        _made[path] = _Made(input_stream, token, Recorder.count_outputs())
    for oldest in list(_made)[:-_MAX_MADE]:
        _made.pop(oldest, None)


def look(mapped: set[str]) -> None:
    """At the files of large maps, as a stretch begins."""
    with unrecorded():
        names = {os.path.realpath(name): name for name in list(_made)} if mapped else {}
    for path in sorted(mapped & names.keys()):
        made, input_stream = _made.pop(names[path], None), Recorder.input_stream()
        if not made or not input_stream or made.input_stream.step != input_stream.step:
            continue
        if past := recall(site := site_of("fresh map", made.token)):
            if past[0] and not recall(site) and not Recorder.is_replaying() and _restore(path, past[0]):
                put_back.add(path)
                _unshared[path] = made._replace(input_stream=input_stream)
        elif not Recorder.is_replaying():
            is_unshared = made.outputs == Recorder.count_outputs()
            if record(site, _contents_of(path) if is_unshared else None):
                _unshared[path] = made._replace(input_stream=input_stream)
                outside.save("")


def note_change(path: str | None) -> None:
    """A command or a pool's work, which is to no one path, is left out by a replay with all that it wrote."""
    if _unshared and path != "":
        with unrecorded():
            path = path and os.path.realpath(path)
        for each in [each for each in list(_unshared) if path in (None, each)]:
            if made := _unshared.pop(each, None):
                input_streams.run_as(made.input_stream, record, site_of("fresh map", made.token), None)


def end_call() -> None:
    _unshared.clear()
    put_back.clear()


def _contents_of(path: str) -> _Contents | None:
    with unrecorded(), contextlib.suppress(OSError), io.FileIO(path) as file:
        status, pieces, end = os.fstat(file.fileno()), dict[int, bytes](), 0
        while end < status.st_size:
            try:
                start = file.seek(end, os.SEEK_DATA)
            except OSError as error:
                if error.errno != errno.ENXIO:
                    raise
                break
            end = file.seek(start, os.SEEK_HOLE)
            if end - start + sum(map(len, pieces.values())) > _MAX_DATA_BYTES:
                return None
            pieces[start] = os.pread(file.fileno(), end - start, start)
        return _Contents(status.st_ino, status.st_size, pieces)
    return None


def _restore(path: str, contents: _Contents) -> bool:
    with unrecorded(), contextlib.suppress(OSError), io.FileIO(path, "r+") as file:
        if os.fstat(file.fileno()).st_ino == contents.inode:
            file.truncate(0)
            file.truncate(contents.size_bytes)
            for start, piece in contents.pieces.items():
                os.pwrite(file.fileno(), piece, start)
            return True
    return False
