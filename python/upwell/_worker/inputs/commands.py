"""Other processes. One that the log says has ended is not started again, and a replay is given all that it answered.

One that was still running is a *helper*, and has died with its worker. It is started again and sent the same, so that
it comes to the same state, but a replay is given the answers that the first one gave.
"""

from __future__ import annotations

import contextlib
import functools
import inspect
import io
import os
import re
import weakref
import zlib
from collections.abc import Callable, Iterator
from typing import Any, NamedTuple

from upwell._native import Recorder
from upwell._recording import recall, record, site_of, unrecorded
from upwell._worker.imports import when_imported
from upwell._worker.inputs import disks, entropy, handles, outside, sites
from upwell._worker.inputs.outside import Request

_WORDS = re.compile(r"""[^\s'"<>|&;=()]+""")
_MAX_WORDS = 256
_READS = "read", "read1", "readline", "readlines", "peek"
_IDLER = "/bin/sh", "-c", "exec cat > /dev/null"
"""Stands in for a process that is not started again, so that there are pipes and a PID."""

_helpers: weakref.WeakSet[Any] = weakref.WeakSet()


def install() -> None:
    sites.replace(os, "system", _once(os.system, lambda command: {"args": command}))
    when_imported("subprocess", _adapt)


def has_helpers() -> bool:
    return any(helper.returncode is None for helper in list(_helpers))


def note_conversation() -> None:
    """The step talks to something in a way that is not recorded. If that is a child, a replay will need it."""
    for helper in list(_helpers):
        helper._upwell_child.is_exposed = True


def _adapt(subprocess: Any) -> None:
    popen = subprocess.Popen
    names = list(inspect.signature(popen).parameters)

    def options_of(*args: Any, **keywords: Any) -> dict[str, Any]:
        return dict(zip(names, args, strict=False), **keywords)

    for name in "run", "call":
        sites.replace(subprocess, name, _once(getattr(subprocess, name), options_of))
    _Child.adapt(popen, options_of)


def _site_for(frame: Any, options: dict[str, Any]) -> int:
    """Of the environment, only what differs from this machine's own."""
    given = (options.get("env") or {}).items()
    variables = sorted(repr(it) for it in given if os.environb.get(os.fsencode(it[0])) != os.fsencode(it[1]))
    folder, command = outside.path_of(options.get("cwd") or "."), outside.describe(options.get("args"))
    return sites.at(frame, "command", site_of(command, folder, variables, _checksum(options.get("input"))))


def _checksum(sent: Any) -> int | None:
    return None if sent is None else zlib.crc32(sent.encode(errors="replace") if isinstance(sent, str) else sent)


class _Trace(NamedTuple):
    """What a command was seen to leave in files."""

    changed: list[tuple[str, disks.Disk]]
    outputs: dict[str, tuple[int, bytes]]
    """By stream, the position of the file that it went to, and what was written there if that file has no name."""

    def is_lost(self) -> bool:
        """One that has changed anything that is still there is not run again, since that could destroy later work."""
        return bool(self.changed) and all(disks.is_lost(*each) for each in self.changed)


class _Watch:
    """Of the files that a command names, or is given."""

    def __init__(self, options: dict[str, Any]) -> None:
        self._options = options
        self._before: dict[str, Any] = {}
        self._positions: dict[str, int] = {}

    def _files(self) -> Iterator[tuple[str, int]]:
        for stream in "stdin", "stdout", "stderr":
            with contextlib.suppress(OSError, ValueError, TypeError):
                file: Any = self._options.get(stream)
                if isinstance(file, _Pipe):
                    continue
                raw = getattr(buffered := getattr(file, "buffer", file), "raw", buffered)
                descriptor = raw if isinstance(raw, int) else io.FileIO.fileno(raw)
                if descriptor > 2 and handles.is_regular(descriptor):
                    yield stream, descriptor

    def begin(self) -> None:
        command, folder = self._options.get("args"), outside.path_of(self._options.get("cwd") or ".") or ""
        parts = command if isinstance(command, list | tuple) else [command]
        texts = [os.fsdecode(part) for part in parts if isinstance(part, str | bytes | os.PathLike)]
        words = [*texts, *(word for text in texts for word in _WORDS.findall(text))][:_MAX_WORDS]
        paths = [os.path.join(folder, word) for word in words] + ([folder] if self._options.get("cwd") else [])
        for stream, descriptor in self._files():
            self._positions[stream] = os.lseek(descriptor, 0, os.SEEK_CUR)
            paths += [handle.path] if (handle := handles.find(descriptor)) and handle.path else []
        self._before = {path: _state_of(path) for path in paths if not path.startswith("/dev/") or "/shm/" in path}

    def end(self) -> _Trace:
        changed = [path for path, state in self._before.items() if _state_of(path) != state]
        for path in changed:
            disks.sync(path)
        outputs = {}
        for stream, descriptor in self._files():
            start, position = self._positions.get(stream, 0), os.lseek(descriptor, 0, os.SEEK_CUR)
            is_private = stream != "stdin" and os.fstat(descriptor).st_nlink == 0 and position > start
            outputs[stream] = position, os.pread(descriptor, position - start, start) if is_private else b""
        return _Trace([(path, disks.disk_of(path)) for path in changed], outputs)

    def imitate(self, trace: _Trace) -> None:
        for stream, descriptor in self._files():
            if stream in trace.outputs:
                position, written = trace.outputs[stream]
                if written and not handles.find(descriptor):
                    os.pwrite(descriptor, written, position - len(written))
                os.lseek(descriptor, position, os.SEEK_SET)


def _state_of(path: str) -> object:
    with contextlib.suppress(OSError, ValueError):
        status = os.stat(path)
        return status.st_ino, status.st_size, status.st_ctime_ns
    return None


def _is_fed_by_a_child(options: dict[str, Any]) -> bool:
    """Then the two run again together."""
    return isinstance(options.get("stdin"), _Pipe)


def _once(real: Any, options_of: Callable[..., dict[str, Any]]) -> Any:
    def run(*args: Any, **keywords: Any) -> Any:
        options = options_of(*args, **keywords)
        if not (asker := outside.asker()) or _is_fed_by_a_child(options):
            return real(*args, **keywords)
        site, watch = _site_for(asker[0], options), _Watch(options)
        act = functools.partial(real, *args, **keywords)
        if (request := Request(site)).is_logged:
            if (past := recall(site ^ 1)) and past[0].is_lost():
                with unrecorded(), contextlib.suppress(Exception):
                    act()
            elif past:
                watch.imitate(past[0])
            return request.outcome()

        def run_and_watch() -> Any:
            watch.begin()
            try:
                return act()
            finally:
                trace = watch.end()
                was_paused = Recorder.set_paused(False)
                record(site ^ 1, trace)
                Recorder.set_paused(was_paused)

        request.begin()
        result = request.carry_out(run_and_watch)
        outside.touch(sum(len(getattr(result, stream, None) or "") for stream in ("stdout", "stderr")))
        return result

    return run


class _Child:
    """What is known of a `Popen` that was made while recording."""

    def __init__(self, token: int, watch: _Watch, trace: _Trace | None) -> None:
        self.token, self._watch, self._trace = token, watch, trace
        self.is_idler = trace is not None and not trace.is_lost()
        self.is_exposed = False
        """Something that is not recorded may talk to it, so a replay starts it again."""
        self.has_timed_out = False
        self.pipes: weakref.WeakSet[_Pipe] = weakref.WeakSet()
        self.has_exited, self._has_ended = False, trace is not None

    @staticmethod
    def adapt(popen: Any, options_of: Callable[..., dict[str, Any]]) -> None:
        start, wait, kill, send_signal = popen.__init__, popen.wait, popen.kill, popen.send_signal

        def starting(self: Any, *args: Any, **keywords: Any) -> None:
            options = options_of(*args, **keywords)
            if not (asker := outside.asker()):
                return start(self, *args, **keywords)  # type: ignore[no-any-return]
            request, watch = Request(_site_for(asker[0], options)), _Watch(options)
            token = request.outcome() if request.is_logged else site_of(entropy.real_urandom(8))
            child = _Child(token, watch, past[0] if (past := recall(token)) else None)
            child.is_exposed = _is_fed_by_a_child(options)
            if child.is_exposed:
                options["stdin"] = options["stdin"].expose()

            def start_for_real() -> None:
                watch.begin()
                start(self, **options)

            if child.is_idler:
                _start_idler(functools.partial(start, self), options)
                self.args = options["args"]
            elif request.is_logged:
                with unrecorded():
                    start_for_real()
            else:
                request.begin()
                request.carry_out(start_for_real, lambda _: token)
            self._upwell_child = child
            if not child.is_idler:
                _helpers.add(self)
            self.stdout = self.stdout and _Pipe(self.stdout, child, token ^ 1)
            self.stderr = self.stderr and _Pipe(self.stderr, child, token ^ 2)

        def answering(name: str) -> Any:
            real = getattr(popen, name)

            def ask(self: Any, *args: Any, **keywords: Any) -> Any:
                child = getattr(self, "_upwell_child", None)
                is_over = self.returncode is not None and name != "communicate"
                if child is None or is_over or not Recorder.is_recording():
                    return real(self, *args, **keywords)
                request = Request(site_of(child.token, name))
                act = functools.partial(real, self, *args, **keywords)
                if not request.is_logged:
                    return child.ask(request, act, self)
                if not child.is_idler and name == "communicate":  # A helper is sent the same.
                    with unrecorded(), contextlib.suppress(Exception):
                        act()
                    self.returncode = None
                answer, status = request.outcome()
                if status is not None:
                    with unrecorded():
                        if child.is_idler:
                            kill(self)
                        wait(self)
                    child.exit_again()
                self.returncode = status
                return answer

            return ask

        def signalling(self: Any, number: int) -> None:
            child = getattr(self, "_upwell_child", None)
            if child and not child.has_timed_out and Recorder.is_recording():
                child.is_exposed = (
                    True  # One that has to be told to stop is a server, and native code may have used it.
                )
            with unrecorded():
                send_signal(self, number)

        sites.replace(popen, "send_signal", signalling)
        sites.replace(popen, "__init__", starting)
        for name in "communicate", "wait", "poll":
            sites.replace(popen, name, answering(name))

    def ask(self, request: Request, act: Callable[[], Any], popen: Any) -> Any:
        had_timed_out, self.has_timed_out = self.has_timed_out, True
        answer = request.carry_out(act, lambda answer: (answer, popen.returncode))
        self.has_timed_out = had_timed_out
        outside.touch(sum(len(stream or "") for stream in answer) if isinstance(answer, tuple) else 0)
        self.has_exited = popen.returncode is not None
        self.note_progress()
        return answer

    def note_progress(self) -> None:
        """It has ended once it has exited and nothing more can be read of it."""
        if self.has_exited and not self._has_ended and not self.is_exposed and all(it.is_spent() for it in self.pipes):
            self._has_ended = True
            with unrecorded():
                trace = self._watch.end()
            record(self.token, trace)
            outside.save()

    def exit_again(self) -> None:
        if self.is_idler and self._trace and not self.has_exited:
            self._watch.imitate(self._trace)
        self.has_exited = True


def _start_idler(start: Callable[..., None], options: dict[str, Any]) -> None:
    import subprocess

    kept = "bufsize", "universal_newlines", "text", "encoding", "errors", "start_new_session", "process_group"
    streams = {it: subprocess.DEVNULL for it in ("stdin", "stdout", "stderr") if options.get(it) != subprocess.PIPE}
    pipes = dict.fromkeys(("stdin", "stdout", "stderr"), subprocess.PIPE)
    with unrecorded():
        start(_IDLER, **pipes | streams, **{key: options[key] for key in (*kept, "preexec_fn") if key in options})


class _Pipe:
    """What a child writes. A replay reads a helper's answers too, which may be of other lengths than the first ones."""

    def __init__(self, pipe: Any, child: _Child, site: int) -> None:
        self._pipe, self._child, self._site = pipe, child, site
        self._is_at_end = False
        child.pipes.add(self)

    def is_spent(self) -> bool:
        return self._is_at_end or bool(self._pipe.closed)

    def close(self) -> None:
        self._pipe.close()
        if Recorder.is_recording():
            self._child.note_progress()

    @property  # type: ignore[misc]
    def __class__(self) -> Any:
        return type(self._pipe)

    def __reduce_ex__(self, protocol: Any) -> Any:
        raise TypeError("cannot pickle a pipe")

    def __getattr__(self, name: str) -> Any:
        if name in _READS:
            return functools.partial(self._read, name)
        if name in ("fileno", "raw", "buffer", "detach") and Recorder.is_recording():
            self.expose()
        return getattr(self._pipe, name)

    def expose(self) -> Any:
        self._child.is_exposed = True
        outside.touch_unrecorded()
        return self._pipe

    def _read(self, name: str, *args: Any) -> Any:
        read = functools.partial(getattr(self._pipe, name), *args)
        if not Recorder.is_recording():
            return read()
        if not (request := Request(self._site)).is_logged:
            present = answer = request.carry_out(read)
        else:
            present, answer = None if self._child.is_idler else read(), request.outcome()
        outside.touch(sum(map(len, present)) if isinstance(present, list) else len(present or ""))
        self._is_at_end |= not answer or (name in ("read", "readlines") and not args)
        if not request.is_logged:
            self._child.note_progress()
        return answer

    def readinto(self, buffer: Any) -> int:
        with memoryview(buffer) as whole, whole.cast("B") as view:
            data = self._read("read", len(view))
            view[: len(data)] = data
        return len(data)

    def __iter__(self) -> _Pipe:
        return self

    def __next__(self) -> Any:
        if line := self._read("readline"):
            return line
        raise StopIteration

    def __enter__(self) -> _Pipe:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()
