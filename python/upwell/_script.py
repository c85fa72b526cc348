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
from upwell._process import attached, process, thread

_OUTPUT_LIMIT_BYTES = 16 << 20
_RELAY_PERIOD_S = 0.5
_RELAY_LIMIT_BYTES = 16 << 10
"""In each period. What a script prints beyond that reaches only `upwell wait`."""
_STREAM_LIMIT_BYTES = 256 << 10
"""In each period. The rest follows later."""
OUTPUT_TOPIC = "script"
"""Of events that have a stream's index, an offset in it, and the bytes from there on as Latin-1."""
_NO_DRIVER = "0" * 24
_PUNCH_HOLE = 0x3  # FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE


class Ending(NamedTuple):
    status: int
    stdout: bytes
    stderr: bytes
    sizes: tuple[int, ...] = (0, 0)
    """Of all that was written to each, which may be more than was kept."""


class Follower:
    """Shows a script's output as it comes, and each byte once, even if the script is run again."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._shown_bytes = [0, 0]

    def handle_event(self, event: str) -> None:
        index, offset, text = event.split(" ", 2)
        self._show(int(index), int(offset), text.encode("latin-1"))

    def finish(self, ending: Ending) -> None:
        for index, (tail, size_bytes) in enumerate(zip((ending.stdout, ending.stderr), ending.sizes, strict=True)):
            tail = tail[-_OUTPUT_LIMIT_BYTES:]
            self._show(index, size_bytes - len(tail), tail)

    def _show(self, index: int, offset: int, data: bytes) -> None:
        stream = (sys.stdout, sys.stderr)[index]
        with self._lock:
            missed_bytes = offset - self._shown_bytes[index]
            stream.flush()
            stream.buffer.write(_gap(missed_bytes) + data if missed_bytes > 0 else data[-missed_bytes:])
            stream.buffer.flush()
            self._shown_bytes[index] = max(self._shown_bytes[index], offset + len(data))


def _gap(size_bytes: int) -> bytes:
    return f"[{size_bytes} earlier bytes were dropped]\n".encode()


class SubmittedScript:
    """An actor rather than a task, because a script takes over its process: `__main__`, `argv` and both streams.

    `upwell list jobs` and `upwell stop` know it by its name.
    """

    def run_submitted_script(self, path: str, source: str, argv: list[str]) -> Ending:
        process.is_script = True
        output = _Output(os.path.basename(path))
        process.snapshot_hooks.append(output)
        sys.stdout, sys.stderr = streams = _stream(1), _stream(2)
        status = _execute(path, source, argv)
        for stream in streams:
            if not stream.closed:
                stream.flush()
        process.snapshot_hooks.remove(output)
        stdout, stderr = output.stop()
        return Ending(status, stdout, stderr, output.sizes())


class _Output:
    """Takes the descriptors, so that what extensions and child processes print is kept too."""

    def __init__(self, name: str) -> None:
        self._name, self._driver = name, thread.run.driver if thread.run else _NO_DRIVER
        self._tails = [b"", b""]
        self._divert()
        self._relay = _Relay(name, self._driver, self._files)

    def _divert(self) -> None:
        self._files = [tempfile.TemporaryFile(buffering=0) for _ in self._tails]  # noqa: SIM115
        for descriptor, file, tail in zip((1, 2), self._files, self._tails, strict=True):
            file.write(tail)
            os.dup2(file.fileno(), descriptor)

    def stop(self) -> list[bytes]:
        self._relay.stop()
        return [_tail(file) for file in self._files]

    def sizes(self) -> tuple[int, ...]:
        return tuple(os.fstat(file.fileno()).st_size for file in self._files)

    def before_snapshot(self) -> list[int]:
        self._tails = self.stop()
        return [1, 2, *(file.fileno() for file in self._files)]

    def after_snapshot(self, *, is_restored: bool) -> None:
        if is_restored:
            for file in self._files:
                file.close()
            self._divert()
        earlier = None if is_restored else self._relay
        self._tails, self._relay = [], _Relay(self._name, self._driver, self._files, earlier)


class _Relay:
    """Passes on what the script prints, for `upwell logs` and `submit --wait`, and frees the disk of what is old."""

    def __init__(self, name: str, driver: str, files: Sequence[IO[bytes]], earlier: _Relay | None = None) -> None:
        self._session, self._source = attached().session, f"{name} pid={os.getpid()}"
        self._relayed_bytes: dict[int, int] = (
            earlier._relayed_bytes if earlier else {file.fileno(): file.tell() for file in files}
        )
        self._driver = driver
        self._streamed_bytes: dict[int, int] = (
            earlier._streamed_bytes if earlier else dict.fromkeys(self._relayed_bytes, 0)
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
            for index, descriptor in enumerate(self._relayed_bytes):
                self._stream(index, descriptor)
                self._relay(descriptor, is_last)

    def _stream(self, index: int, descriptor: int) -> None:
        start = max(self._streamed_bytes[descriptor], os.fstat(descriptor).st_size - _OUTPUT_LIMIT_BYTES)
        if data := os.pread(descriptor, _STREAM_LIMIT_BYTES, start):
            self._streamed_bytes[descriptor] = start + len(data)
            self._session.notify(self._driver, "event", OUTPUT_TOPIC, f"{index} {start} {data.decode('latin-1')}")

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
    return (_gap(skipped_bytes) if skipped_bytes else b"") + tail
