"""A replay asks afresh whether a file on a lost disk exists, so that the code makes it again.

An actor's finished call must not, if it went on to read that file and then wrote it anew. Told that there was none, it
would begin from nothing. The log has what was read, and the replay makes the new version.
"""

from __future__ import annotations

import dataclasses
import os

from upwell._core.process import process, thread
from upwell._core.recording import recall, record, site_of
from upwell._native import Recorder
from upwell._worker.replay import contested_files

_MAX_FOUND = 4096


@dataclasses.dataclass
class _Found:
    is_rewritten: bool
    """The log says so."""
    is_logged: bool
    is_read: bool = False


_found: dict[tuple[bytes, int, str], _Found] = {}
"""By step, input stream and path, the local files that have been found to exist, and not been written anew since."""


def _key_of(path: str) -> tuple[bytes, int, str]:
    input_stream = Recorder.input_stream()
    return *((input_stream.step, input_stream.id) if input_stream else (b"", 0)), os.path.normpath(path)


def note_presence(path: str) -> bool:
    """Returns whether this call has finished, and the log says that it will rewrite the file."""
    if not process.actor:
        return False
    if (found := _found.get(key := _key_of(path))) is None:
        past = recall(site_of("rewritten", key[-1]))
        found = _found[key] = _Found(past == (True,), past is not None)
        if len(_found) > _MAX_FOUND:
            for oldest in list(_found)[: _MAX_FOUND // 2]:
                _found.pop(oldest, None)
    return found.is_rewritten and bool(thread.run and thread.run.finished)


def note_read(path: str) -> None:
    """All that it holds has been recorded."""
    if _found and (found := _found.get(_key_of(path))):
        found.is_read = True


def note_rewrite(path: str, *, is_logged: bool) -> None:
    """Just ahead of it. Formats 35 and 36 have no such entries."""
    contested_files.note_rewrite(path, is_logged=is_logged)
    if _found and (found := _found.pop(key := _key_of(path), None)) and not found.is_logged:
        site = site_of("rewritten", key[-1])
        recall(site) if is_logged else record(site, found.is_read)
