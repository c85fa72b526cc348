"""A submitted script, as its worker runs it."""

from __future__ import annotations

import ctypes
import linecache
import os
import sys
import tempfile
import threading
import types
from collections.abc import Sequence
from typing import IO, NamedTuple

from upwell._errors import user_traceback
from upwell._process import attached, process

_OUTPUT_LIMIT_BYTES = 16 << 20
_RELAY_PERIOD_S = 0.5
_RELAY_LIMIT_BYTES = 16 << 10
"""In each period. What a script prints beyond that reaches only `upwell wait`."""
_NO_DRIVER = "0" * 24
_PUNCH_HOLE = 0x3  # FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE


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
        output = _Output(os.path.basename(path))
        process.snapshot_hooks.append(output)
        sys.stdout, sys.stderr = streams = _stream(1), _stream(2)
        status = _execute(path, source, argv)
        for stream in streams:
            if not stream.closed:
                stream.flush()
        process.snapshot_hooks.remove(output)
        return Ending(status, *output.stop())


class _Output:
    """Takes the descriptors, so that what extensions and child processes print is kept too."""

    def __init__(self, name: str) -> None:
        self._name = name
        self._tails = [b"", b""]
        self._divert()
        self._relay = _Relay(name, self._files)

    def _divert(self) -> None:
        self._files = [tempfile.TemporaryFile(buffering=0) for _ in self._tails]  # noqa: SIM115
        for descriptor, file, tail in zip((1, 2), self._files, self._tails, strict=True):
            file.write(tail)
            os.dup2(file.fileno(), descriptor)

    def stop(self) -> list[bytes]:
        self._relay.stop()
        return [_tail(file) for file in self._files]

    def before_snapshot(self) -> list[int]:
        self._tails = self.stop()
        return [1, 2, *(file.fileno() for file in self._files)]

    def after_snapshot(self, *, is_restored: bool) -> None:
        if is_restored:
            for file in self._files:
                file.close()
            self._divert()
        self._tails, self._relay = [], _Relay(self._name, self._files, None if is_restored else self._relay)


class _Relay:
    """Tells the node what the script prints, for `upwell logs`, and frees the disk of what is too old to be kept."""

    def __init__(self, name: str, files: Sequence[IO[bytes]], earlier: _Relay | None = None) -> None:
        self._session, self._source = attached().session, f"{name} pid={os.getpid()}"
        self._relayed_bytes: dict[int, int] = (
            earlier._relayed_bytes if earlier else {file.fileno(): file.tell() for file in files}
        )
        self._is_over = threading.Event()
        self._thread = threading.Thread(target=self._run, name="upwell-relay", daemon=True)
        self._thread.start()

    def stop(self) -> None:
        self._is_over.set()
        self._thread.join()

    def _run(self) -> None:
        is_last = False
        while not is_last:
            is_last = self._is_over.wait(_RELAY_PERIOD_S)
            for descriptor in self._relayed_bytes:
                self._relay(descriptor, is_last)

    def _relay(self, descriptor: int, is_last: bool) -> None:
        size_bytes = os.fstat(descriptor).st_size
        start = max(self._relayed_bytes[descriptor], size_bytes - _RELAY_LIMIT_BYTES)
        data = os.pread(descriptor, max(0, size_bytes - start), start)
        data = data if is_last else data[: max(data.rfind(b"\n"), data.rfind(b"\r")) + 1]
        self._relayed_bytes[descriptor] = start + len(data)
        for line in data.decode(errors="replace").splitlines():
            self._session.notify(_NO_DRIVER, "stdout", self._source, line)
        if (stale_bytes := size_bytes - _OUTPUT_LIMIT_BYTES) > 0:
            ctypes.CDLL(None).fallocate(descriptor, _PUNCH_HOLE, ctypes.c_long(0), ctypes.c_long(stale_bytes))


def _stream(descriptor: int) -> IO[str]:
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
    """It leaves the file's position alone, which the script's own writes share."""
    skipped_bytes = max(0, os.fstat(file.fileno()).st_size - _OUTPUT_LIMIT_BYTES)
    tail = os.pread(file.fileno(), _OUTPUT_LIMIT_BYTES, skipped_bytes)
    return (f"[{skipped_bytes} earlier bytes were dropped]\n".encode() if skipped_bytes else b"") + tail
