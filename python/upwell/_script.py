"""A submitted script, as its worker runs it."""

from __future__ import annotations

import linecache
import os
import sys
import tempfile
import types
from typing import IO, NamedTuple

from upwell._errors import user_traceback
from upwell._process import process

_OUTPUT_LIMIT_BYTES = 16 << 20


class Ending(NamedTuple):
    status: int
    stdout: bytes
    stderr: bytes


class SubmittedScript:
    """An actor rather than a task, because a script takes over its process: `__main__`, `argv` and both streams.

    `upwell list jobs` and `upwell stop` know it by its name.
    """

    def run(self, path: str, source: str, argv: list[str]) -> Ending:
        process.is_script = True
        with tempfile.TemporaryFile() as stdout, tempfile.TemporaryFile() as stderr:
            streams = _divert(1, stdout), _divert(2, stderr)
            sys.stdout, sys.stderr = streams
            status = _execute(path, source, argv)
            for stream in streams:
                if not stream.closed:
                    stream.flush()
            return Ending(status, _tail(stdout), _tail(stderr))


def _divert(descriptor: int, file: IO[bytes]) -> IO[str]:
    """By the descriptor, so that what extensions and child processes print is kept too."""
    os.dup2(file.fileno(), descriptor)
    return open(descriptor, "w", buffering=1, encoding="utf-8", errors="backslashreplace", closefd=False)


def _execute(path: str, source: str, argv: list[str]) -> int:
    module = sys.modules["__main__"] = types.ModuleType("__main__")
    module.__file__ = path
    sys.argv = argv
    # This machine may have no such file, or another version of it.
    linecache.cache[path] = len(source), None, source.splitlines(keepends=True), path
    try:
        exec(compile(source, path, "exec", dont_inherit=True), vars(module))
    except SystemExit as request:
        if request.code is None or isinstance(request.code, int):
            return request.code or 0
        print(request.code, file=sys.stderr)
        return 1
    except BaseException as error:
        sys.stderr.write(user_traceback(error))
        return 1
    return 0


def _tail(file: IO[bytes]) -> bytes:
    skipped_bytes = max(0, file.seek(0, os.SEEK_END) - _OUTPUT_LIMIT_BYTES)
    file.seek(skipped_bytes)
    return (f"[{skipped_bytes} earlier bytes were dropped]\n".encode() if skipped_bytes else b"") + file.read()
