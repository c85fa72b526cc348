"""Other processes. One that the log says has ended is not started again, and a replay is given all that it answered.

One that was still running is a *helper*, and has died with its worker. It is started again and sent the same, so that
it comes to the same state, but a replay is given the answers that the first one gave.
"""

from __future__ import annotations

import contextlib
import functools
import inspect
import io
import itertools
import os
import re
import signal
import stat
import sys
import time
import weakref
import zlib
from collections.abc import Callable, Iterator
from types import FrameType
from typing import TYPE_CHECKING, Any, NamedTuple

from upwell._core import procfs
from upwell._core.process import process
from upwell._core.recording import exempted, recall, record, replayed, site_of, unrecorded
from upwell._native import ChildChanges, Nondeterminism, Recorder, TaskContext
from upwell._worker.effects.files import copies, handles, maps
from upwell._worker.effects.identity import locations
from upwell._worker.effects.processes import child_changes, cluster_children, wandb_runs
from upwell._worker.effects.processes.following import Follower
from upwell._worker.patching import sites
from upwell._worker.patching.import_hooks import when_imported
from upwell._worker.patching.user_code import users_request
from upwell._worker.replay import (
    children,
    disks,
    entropy,
    input_streams,
    lost_folders,
    made,
    markers,
    notices,
    open_transactions,
    outside,
    own_modules,
    owned,
    repeats,
    room,
)
from upwell._worker.replay.outside import Request, Summary
from upwell._worker.replay.spawning import here

if TYPE_CHECKING:
    from upwell._worker.concurrency.logical_threads import LogicalThread

_WORDS = re.compile(r"""[^\s'"<>|&;=()]+""")
_MAX_WORDS = 256
_READS = "read", "read1", "readline", "readlines", "peek"
_IDLER = "/bin/sh", "-c", "exec cat > /dev/null"
"""Stands in for a process that is not started again, so that there are pipes and a PID."""

_ECHO = "cat /dev/fd/{} & cat /dev/fd/{} >&2 & cat > /dev/null; wait; {}"
"""For asyncio, which reads the pipes and waits for the process by itself."""
_MAX_ECHO_BYTES = 64 << 20
_FEEDER_EXIT_S, _TICK_S = 0.2, 0.001

after_exit: Callable[[FrameType | None], None] | None = None
"""Is told where the thread stands, when a command has just ended."""
save_soon: Callable[[FrameType], None] | None = None
"""Takes a savepoint at the next moment that allows one."""


def install() -> None:
    real = os.system
    system = functools.wraps(real)(lambda command: real(cluster_children.for_shell(command)))
    sites.replace(os, "system", _once(system, lambda command: {"args": command}))
    for name in "posix_spawn", "posix_spawnp":
        sites.replace(os, name, cluster_children.spawning(getattr(os, name)))
    when_imported("subprocess", _adapt)
    when_imported("asyncio.base_subprocess", _adapt_transports)


def note_snapshot() -> None:
    for helper in list(children.helpers):
        if helper.returncode is None:
            helper._upwell_child.note_snapshot()


def save_past_child(paths: list[str]) -> None:
    """One has ended that a recovery would run again, in whole or from a snapshot. It has written to the `paths`."""
    for path in paths:  # Only a replay would make them on another disk.
        made.note(path)
    if save_soon:
        save_soon(sys._getframe())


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
    echo: tuple[bytes | Summary, bytes | Summary, int] | None = None
    """What asyncio read of it, and its status."""
    made: tuple[str, ...] = ()
    """Of the files that it changed, those that had not been there."""
    logs: tuple[str, ...] = ()
    """And those that it only appended to."""
    products: bytes | Summary | None = None
    """What it left on local disks, if no output snapshot has that."""
    identities: tuple[tuple[str, disks.Identity | None], ...] = ()
    """Of its own files there."""
    checksums: tuple[tuple[str, int], ...] = ()
    """Of what it left there, if that was too much to keep."""
    is_lasting: bool = True
    """It may show if it is run twice."""
    printed: bytes | Summary = b""
    """To a submitted script's own streams."""

    def _lost(self) -> list[str]:
        """A folder that is mounted in another way passes for another disk, though it has the very same files."""
        identities = dict(self.identities)
        lost = (path for path, disk in self.changed if owned.is_lost_to_child(path, disk))
        return [path for path in lost if not owned.is_as_left(path, identities.get(path))]

    def put_back(self) -> _Trace:
        """Makes again what has been lost, if that was kept. Returns the trace of the rest."""
        lost = {path for path, disk in self.changed if disk}.intersection(self._lost() if self.products else ())
        if not (self.products and lost and (whole := outside.fetch(self.products))):
            return self
        copies.put_back_products(whole, lost)
        return self._replace(changed=[it for it in self.changed if it[0] not in lost])

    def is_lost(self) -> bool:
        """One that has changed anything that is still there is not run again, since that could destroy later work."""
        return bool(self.changed) and len(self._lost()) == len(self.changed)

    def make_room(self) -> None:
        for path, _ in self.changed:
            child_changes.make_room(path, is_made=path in self.made)

    def compare(self) -> None:
        """It has been run again, for the sake of its lost files."""
        for path, checksum in self.checksums:
            if copies.checksum_of(owned.find(path)) != checksum:
                return notices.diverge(f"{path} was lost with a disk, and its command has now made another")
        return None


class _Watch:
    """Of the files that a command changes. If its calls cannot be caught, only of those that it names or is given."""

    def __init__(self, options: dict[str, Any]) -> None:
        self._options = options
        self._before: dict[str, Any] = {}
        self._positions: dict[str, int] = {}
        self._command = child_changes.Command()
        self._has_channel = _is_handed_channel(options)
        self._scripts_positions: list[int] = []

    def _files(self) -> Iterator[tuple[str, int]]:
        for stream in "stdin", "stdout", "stderr":
            with contextlib.suppress(OSError, ValueError, AttributeError):
                file: Any = self._options.get(stream)
                if (
                    not isinstance(file, _Pipe)
                    and (descriptor := _descriptor_of(file)) > 2
                    and handles.is_regular(descriptor)
                ):
                    yield stream, descriptor

    def begin(self) -> contextlib.AbstractContextManager[None]:
        """The command is to be started within what this returns."""
        command, folder = self._options.get("args"), outside.path_of(self._options.get("cwd") or ".") or ""
        parts = command if isinstance(command, list | tuple) else [command]
        texts = [os.fsdecode(part) for part in parts if isinstance(part, str | bytes | os.PathLike)]
        words = [*texts, *(word for text in texts for word in _WORDS.findall(text))][:_MAX_WORDS]
        paths = [os.path.join(folder, word) for word in words] + ([folder] if self._options.get("cwd") else [])
        self._scripts_positions = process.script.output.positions() if process.script else []
        for stream, descriptor in self._files():
            self._positions[stream] = os.lseek(descriptor, 0, os.SEEK_CUR)
            if (handle := handles.find(descriptor)) and handle.path:
                paths.append(handle.path)
                owned.appended.pop(handle.path, None)
        self._before = {path: _state_of(path) for path in paths if not path.startswith("/dev/") or "/shm/" in path}
        is_followed = not (wandb_runs.is_starting() or child_changes.may_gain_rights(words))
        return self._command.starting() if is_followed else contextlib.nullcontext()

    def note_made(self) -> None:
        for path in [path for path, state in self._before.items() if state is None and _state_of(path)]:
            owned.note_all(path)

    def end(self) -> _Trace:
        if self._has_channel or _may_have_reached_own_server():
            # A replay skips it, and what it has sent would then be missing. So the process is saved with its outcome.
            Nondeterminism.note()
            Nondeterminism.take_for_draw()
        # What it has both made and removed was only scratch.
        touched = {path: it for path, it in self._command.end().items() if not it.is_made or disks.exists(path)}
        named = {disks.place_of(path): state for path, state in self._before.items() if _state_of(path) != state}
        changed = list(named | touched)
        for path in changed:
            disks.sync(path)
        for path in named:
            own_modules.note_written(os.path.abspath(path))
        outputs = {}
        for stream, descriptor in self._files():
            start, position = self._positions.get(stream, 0), os.lseek(descriptor, 0, os.SEEK_CUR)
            is_private = stream != "stdin" and os.fstat(descriptor).st_nlink == 0 and position > start
            outputs[stream] = position, os.pread(descriptor, position - start, start) if is_private else b""
        made = tuple(path for path in changed if (touched[path].is_made if path in touched else named[path] is None))
        for path in made:
            owned.note(path) if path in touched else owned.note_all(path)
        logs = tuple(path for path, it in touched.items() if it.appended_bytes is not None)
        trace = _Trace([(path, disks.disk_of(path)) for path in changed], outputs, made=made, logs=logs)
        trace = trace._replace(printed=self._printed())
        _note_changes(trace, is_logged=False)
        local = [path for path, disk in trace.changed if disk and (path in made or path not in logs or owned.has(path))]
        trace = trace._replace(identities=tuple((path, disks.identity_of(path)) for path in local))
        is_lasting = ChildChanges.has_lasting() and any(disks.exists(it) and not disks.is_folder(it) for it in changed)
        trace = trace._replace(is_lasting=is_lasting or ChildChanges.have_connected() or not ChildChanges.are_caught())
        if not (touched and local and Recorder.is_durable()) or maps.has_output_snapshots():
            return trace
        if (products := _keep(local, made)) and (isinstance(products, bytes) or products.kept):
            return trace._replace(products=products)
        tops = [path for path in local if path not in logs and os.path.dirname(path) not in made]
        tops = [path for path in tops if path in made or not disks.is_folder(path)]
        return trace._replace(checksums=tuple((path, copies.checksum_of(path)) for path in tops))

    def _printed(self) -> bytes | Summary:
        if not (process.script and self._scripts_positions):
            return b""
        was_paused = Recorder.set_paused(False)
        try:
            return outside.keep(process.script.output.since(self._scripts_positions))
        finally:
            Recorder.set_paused(was_paused)

    def imitate(self, trace: _Trace) -> None:
        if process.script and (printed := outside.fetch(trace.printed)):
            process.script.output.repeat(printed)
        identities = dict(trace.identities)
        _note_changes(trace, is_logged=True)
        for path, disk in trace.changed:
            if path in trace.made and (not disks.is_lost(path, disk) or owned.is_as_left(path, identities.get(path))):
                owned.note_all(path)
        for stream, descriptor in self._files():
            if stream in trace.outputs:
                position, written = trace.outputs[stream]
                if written and not handles.find(descriptor):
                    os.pwrite(descriptor, written, position - len(written))
                os.lseek(descriptor, position, os.SEEK_SET)


@exempted
@unrecorded()
def _is_handed_channel(options: dict[str, Any]) -> bool:
    """A descriptor through which it may change something that lives on in this process or its children."""
    streams = [options.get(it) for it in ("stdin", "stdout", "stderr")]
    for place, file in enumerate([*streams, *(options.get("pass_fds") or ())]):
        with contextlib.suppress(OSError, ValueError, AttributeError):
            if not isinstance(file, _Pipe) and (descriptor := _descriptor_of(file)) > 2:
                status = os.fstat(descriptor)
                is_traced = stat.S_ISREG(status.st_mode) and (status.st_nlink or place < len(streams))
                if not (is_traced or stat.S_ISCHR(status.st_mode) or stat.S_ISDIR(status.st_mode)):
                    return True
    return False


def _descriptor_of(file: Any) -> int:
    raw = getattr(buffered := getattr(file, "buffer", file), "raw", buffered)
    return raw if isinstance(raw, int) else handles.real_fileno(raw) if isinstance(raw, io.FileIO) else raw.fileno()


def _may_have_reached_own_server() -> bool:
    may_have_connected = ChildChanges.have_connected() or not ChildChanges.are_caught()
    return may_have_connected and not children.is_child and (children.has_helpers() or children.listens_at())


def _note_changes(trace: _Trace, *, is_logged: bool) -> None:
    for path, _ in trace.changed:
        if not is_logged and not disks.is_folder(path):
            owned.note_dependence(path)
        if path not in trace.logs and not disks.is_folder(path):
            owned.note_handling(path, is_done=is_logged)
        elif path in trace.logs and path in trace.made:
            owned.note_new_log(path, is_there=not is_logged)
    made.note_changes(path for path, _ in trace.changed)
    made.note_changes(trace.made, are_trees=True)


def _keep(paths: list[str], made: tuple[str, ...]) -> bytes | Summary | None:
    was_paused = Recorder.set_paused(False)
    try:
        return copies.keep_products(paths, set(made))
    finally:
        Recorder.set_paused(was_paused)


def _state_of(path: str) -> object:
    with contextlib.suppress(OSError, ValueError):
        status = os.stat(path)
        return status.st_ino, status.st_size, status.st_ctime_ns
    return None


def _once(real: Any, options_of: Callable[..., dict[str, Any]]) -> Any:
    def _run_command(*args: Any, **keywords: Any) -> Any:
        options = options_of(*args, **keywords)
        if not (asker := outside.asker()) or isinstance(options.get("stdin"), _Pipe):
            return real(*args, **keywords)
        site, watch = _site_for(asker[0], options), _Watch(options)
        act = functools.partial(real, *map(locations.present_command, args[:1]), *args[1:], **keywords)
        open_transactions.compare_deed(site)
        request = Request(site)
        in_cluster = cluster_children.Command(site, is_logged=request.is_logged)
        if request.is_logged:
            if (past := [it.put_back() for it in recall(site ^ 1) or ()]) and past[0].is_lost():
                with child_changes.sparing_logs(past[0].logs), child_changes.with_scratch(request.intent):
                    past[0].make_room()
                    with unrecorded():
                        with in_cluster.starting(), watch.begin(), contextlib.suppress(Exception):
                            act()
                        watch.end()
                past[0].compare()
            elif past:
                watch.imitate(past[0])
            _note_effect(request, past[0] if past else None)
            return request.outcome()

        was_under_way, restores = request.was_begun, outside.restores

        def run_and_watch() -> Any:
            if asker[1] is sites.Author.USER:
                lost_folders.require_for_command(options.get("cwd"))
            following = watch.begin()
            try:
                if was_under_way or (outside.restores != restores and repeats.has_no_retries()):
                    repeats.allow(_name_of(options))
                with in_cluster.starting(), following:
                    result = act()
                _tell_if_restored(options, restores)
            finally:
                in_cluster.note_end()
                trace = watch.end()
                was_paused = Recorder.set_paused(False)
                record(site ^ 1, trace)
                _note_effect(request, trace)
                Recorder.set_paused(was_paused)
            room.require(_output_bytes(result))
            return result

        with markers.around_command():
            request.begin(site_of(exempted(entropy.real_urandom)(8)))
            try:
                with child_changes.with_scratch(request.intent):
                    result = request.carry_out(run_and_watch)
            finally:
                if after_exit:
                    after_exit(sys._getframe())
        outside.touch(_output_bytes(result))
        return result

    return _run_command


def _note_effect(request: Request, trace: _Trace | None) -> None:
    if not trace or trace.is_lasting:
        request.note_lasting()
    elif not trace.changed:
        request.note_harmless()


def _tell_if_restored(options: dict[str, Any], restores: int) -> None:
    """Only what a command does to files is sure to have been done once."""
    if outside.restores != restores and (ChildChanges.have_connected() or not ChildChanges.has_any()):
        repeats.tell(_name_of(options))


def _name_of(options: dict[str, Any]) -> str:
    words = options["args"]
    first = words if isinstance(words, str | bytes | os.PathLike) else next(iter(words), "")
    program = next((word for word in os.fsdecode(first).split() if "=" not in word), "")
    return f"the command {os.path.basename(program)}"


def _output_bytes(result: Any) -> int:
    return sum(len(getattr(result, stream, None) or "") for stream in ("stdout", "stderr"))


class _Child:
    """What is known of a `Popen` that was made while recording."""

    def __init__(self, token: int, watch: _Watch, trace: _Trace | None, in_cluster: cluster_children.Command) -> None:
        self.token, self._watch, self._trace, self.in_cluster = token, watch, trace, in_cluster
        self.is_idler = trace is not None and not trace.is_lost()
        self.earlier_ports = replayed(site_of(token, "ports"), exempted(unrecorded()(procfs.others_ports)))
        """A server on one of these is not this child."""
        self.is_exposed = False
        """Something that is not recorded may talk to it, so a replay starts it again."""
        self.has_timed_out = self._is_in_snapshot = False
        self.pipes: weakref.WeakSet[_Pipe] = weakref.WeakSet()
        self.has_exited, self._has_ended = False, trace is not None
        self.pid = 0
        self.request: Request | None = None
        """That started it, unless a library did."""
        self.pipeline = [self]
        """Those that feed each other. They run again together, or not at all."""
        self.received: tuple[bytearray, bytearray] | None = None
        """By asyncio."""
        self.input_stream = Recorder.input_stream()
        self._restores = outside.restores

    @staticmethod
    def adapt(popen: Any, options_of: Callable[..., dict[str, Any]]) -> None:
        real_start, wait, kill, send_signal = popen.__init__, popen.wait, popen.kill, popen.send_signal

        def start(self: Any, *args: Any, **keywords: Any) -> None:
            options = options_of(*args, **keywords)
            if (variables := cluster_children.environment_for(options.get("env"))) is not options.get("env"):
                args, keywords = (), options | {"env": variables}
            real_start(self, *args, **keywords)

        def starting(self: Any, *args: Any, **keywords: Any) -> None:
            options = options_of(*args, **keywords)
            if "args" not in options or not (asker := outside.asker()):
                return start(self, *args, **keywords)
            request, watch = Request(site := _site_for(asker[0], options)), _Watch(options)
            if asker[1] is sites.Author.USER:
                open_transactions.compare_deed(site)
            token = request.outcome() if request.is_logged else site_of(exempted(entropy.real_urandom)(8))
            trace = past[0].put_back() if (past := recall(token)) else None
            child = _Child(token, watch, trace, cluster_children.Command(site, is_logged=request.is_logged))
            if isinstance(options.get("stdin"), _Pipe):
                options["stdin"] = options["stdin"].hand_to(child)

            child.request = request if asker[1] is sites.Author.USER else None
            if child.request and request.is_logged:
                _note_effect(request, trace)
            # A library's helper is only being brought back.
            was_under_way = request.was_begun and trace is None and asker[1] is sites.Author.USER

            if asker[1] is not sites.Author.USER and not trace:
                child_changes.note_start()

            def start_for_real() -> None:
                if not request.is_logged and asker[1] is sites.Author.USER:
                    lost_folders.require_for_command(options.get("cwd"))
                if was_under_way:
                    repeats.allow(_name_of(options))
                if trace:
                    trace.make_room()
                with child.in_cluster.starting(), watch.begin():
                    start(self, **options | {"args": locations.present_command(options["args"])})

            if child.is_idler:
                _start_idler(functools.partial(start, self), options, trace and trace.echo)
                self.args = options["args"]
            elif request.is_logged:
                with unrecorded():
                    start_for_real()
            else:
                request.begin()
                request.carry_out(start_for_real, lambda _: token)
            self._upwell_child, child.pid = child, self.pid
            if not child.is_idler:
                children.helpers.add(self)
            if asker[0].f_globals.get("__name__") == "asyncio.unix_events" and input_streams.has_own_loop():
                child.received = bytearray(), bytearray()
                return
            self.stdout = self.stdout and _Pipe(self.stdout, child, token ^ 1)
            self.stderr = self.stderr and _Pipe(self.stderr, child, token ^ 2)

        def answering(name: str) -> Any:
            real = getattr(popen, name)

            def ask(self: Any, *args: Any, **keywords: Any) -> Any:
                child = getattr(self, "_upwell_child", None)
                is_over = self.returncode is not None and name != "communicate"
                if child is None or child.received or is_over or not Recorder.is_recording():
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
            if number:
                TaskContext.explain_end_of(self.pid)  # Interception does not see a signal that is sent unrecorded.
            with unrecorded():
                send_signal(self, number)

        sites.replace(popen, "send_signal", signalling)
        sites.replace(popen, "__init__", starting)
        for name in "communicate", "wait", "poll":
            sites.replace(popen, name, answering(name))

    def ask(self, request: Request, act: Callable[[], Any], popen: Any) -> Any:
        had_timed_out, self.has_timed_out = self.has_timed_out, True

        def act_and_check() -> Any:
            answer = act()
            if popen.returncode is not None:
                self.in_cluster.note_end()
            return answer

        answer = request.carry_out(act_and_check, lambda answer: (answer, popen.returncode))
        self.has_timed_out = had_timed_out
        outside.touch(sum(len(stream or "") for stream in answer) if isinstance(answer, tuple) else 0)
        self.has_exited = popen.returncode is not None
        if (
            self.has_exited
            and self.input_stream
            and (input_stream := Recorder.input_stream())
            and input_stream.step == self.input_stream.step
        ):
            _tell_if_restored({"args": popen.args}, self._restores)
        self.note_progress()
        if after_exit and self.has_exited:
            after_exit(sys._getframe())
        return answer

    def note_snapshot(self) -> None:
        """After that no replay would have it make its files again."""
        self._is_in_snapshot = True
        self._watch.note_made()

    def note_progress(self) -> None:
        """It has ended once it has exited and nothing more can be read of it."""
        members = self.pipeline
        if self._has_ended or not members[-1].has_exited:
            return
        if any(it.is_exposed or not all(pipe.is_spent() for pipe in it.pipes) for it in members):
            return
        statuses = list(itertools.takewhile(lambda it: it is not None, (it._unseen_status() for it in members)))
        if len(statuses) == len(members):
            with unrecorded():
                traces = [it._watch.end() for it in members]
            changed = [each for trace in traces for each in trace.changed]
            for member, trace, status in zip(members, traces, statuses, strict=True):
                member._has_ended = True
                if member.request:
                    _note_effect(member.request, trace)
                record(member.token, trace._replace(changed=changed, echo=(b"", b"", status) if status else None))
            outside.save()
            if any(member._is_in_snapshot for member in members):
                save_past_child([])

    def _unseen_status(self) -> int | None:
        """What its idler must end with, if nobody has waited for it. None if it is running, or has been killed."""
        if self.has_exited:
            return 0
        with unrecorded(), contextlib.suppress(ChildProcessError):
            for _ in range(int(_FEEDER_EXIT_S / _TICK_S)):
                if ending := os.waitid(os.P_PID, self.pid, os.WEXITED | os.WNOHANG | os.WNOWAIT):
                    if ending.si_code == os.CLD_EXITED:
                        return ending.si_status
                    return -ending.si_status if ending.si_status == signal.SIGPIPE else None
                time.sleep(_TICK_S)
        return None

    def end_for_asyncio(self, status: int) -> None:
        assert self.received
        self.in_cluster.note_end()
        if not self._has_ended and not self.is_exposed and status >= 0 and Recorder.is_recording():
            self._has_ended = True
            output, errors = (outside.keep(bytes(it)) for it in self.received)
            if all(isinstance(it, bytes) or it.kept for it in (output, errors)):
                with unrecorded():
                    trace = self._watch.end()
                record(self.token, trace._replace(echo=(output, errors, status)))
                outside.save()
                if self._is_in_snapshot:
                    save_past_child([])

    def exit_again(self) -> None:
        if self.is_idler and self._trace and not self.has_exited:
            self._watch.imitate(self._trace)
        elif self._trace and not self.has_exited:
            self._trace.compare()
        self.has_exited = True


def _start_idler(start: Callable[..., None], options: dict[str, Any], echo: Any) -> None:
    import subprocess

    kept = "bufsize", "universal_newlines", "text", "encoding", "errors", "start_new_session", "process_group"
    given = {key: options[key] for key in (*kept, "preexec_fn") if key in options}
    for stream in "stdin", "stdout", "stderr":
        given[stream] = subprocess.PIPE if options.get(stream) == subprocess.PIPE else subprocess.DEVNULL
    outputs = [outside.fetch(entry) or b"" for entry in echo[:2]] if echo else []
    with unrecorded(), contextlib.ExitStack() as stack:
        files = [stack.enter_context(io.BufferedWriter(io.FileIO(handles.placeholder(), "w"))) for _ in outputs]
        for file, output in zip(files, outputs, strict=True):
            file.write(output)
            file.flush()
        numbers = [file.fileno() for file in files]
        ending = echo and (f"exit {echo[2]}" if echo[2] >= 0 else f"kill {echo[2]} $$")
        start((*_IDLER[:2], _ECHO.format(*numbers, ending)) if echo else _IDLER, pass_fds=numbers, **given)


def _adapt_transports(module: Any) -> None:
    transport = module.BaseSubprocessTransport
    receive, exited, finish = transport._pipe_data_received, transport._process_exited, transport._try_finish

    def child_of(self: Any) -> Any:
        child = getattr(self._proc, "_upwell_child", None)
        return child if child and child.received else None

    def receiving(self: Any, descriptor: int, data: bytes) -> None:
        if (child := child_of(self)) and not child.is_exposed:
            child.received[descriptor - 1].extend(data)
            child.is_exposed = len(child.received[descriptor - 1]) > _MAX_ECHO_BYTES
        receive(self, descriptor, data)

    def exiting(self: Any, status: int) -> None:
        if child := child_of(self):
            # Its shim would wait for the end of an input that was never closed.
            child.is_exposed |= 0 in self._pipes and not (self._pipes[0] and self._pipes[0].disconnected)
            child.exit_again()
        exited(self, status)

    def finishing(self: Any) -> None:
        finish(self)
        if self._finished and (child := child_of(self)):
            input_streams.run_as(child.input_stream, child.end_for_asyncio, self._returncode)

    for name, method in ("_pipe_data_received", receiving), ("_process_exited", exiting), ("_try_finish", finishing):
        sites.replace(transport, name, method)


def _following_logical_thread() -> LogicalThread | None:
    """The calling thread's, if that is one that an actor's own code has started, and that code is reading."""
    if not (logical_thread := here.logical_thread) or not logical_thread.thread or logical_thread.is_pinned:
        return None
    frame: Any = sys._getframe(1)
    while frame and frame.f_code.co_filename == __file__:
        frame = frame.f_back
    return logical_thread if users_request(frame) else None


class _Pipe:
    """What a child writes. A replay reads a helper's answers too, which may be of other lengths than the first ones."""

    def __init__(self, pipe: Any, child: _Child, site: int) -> None:
        self._pipe, self._child, self._site = pipe, child, site
        self._is_at_end = False
        self._follower: Follower | None = None
        child.pipes.add(self)

    def is_spent(self) -> bool:
        return self._is_at_end or bool(self._pipe.closed)

    def _catch_up(self) -> None:
        if self._follower:
            self._follower.catch_up()

    def close(self) -> None:
        self._catch_up()
        exempted(self._pipe.close)()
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

    def expose(self) -> None:
        self._catch_up()
        self._child.is_exposed = True
        outside.touch_unrecorded()

    def hand_to(self, reader: _Child) -> Any:
        reader.pipeline, self._is_at_end = self._child.pipeline, True
        reader.pipeline.append(reader)
        return self._pipe

    def _read(self, name: str, *args: Any) -> Any:
        read = functools.partial(getattr(self._pipe, name), *args)
        if not Recorder.is_recording():
            return read()
        request = Request(self._site)
        is_owed = request.is_logged and not self._child.is_idler
        if logical_thread := _following_logical_thread():
            self._follower = self._follower or Follower()
            act = read if request.is_logged else functools.partial(request.carry_out, read)
            present = self._follower.read(logical_thread, act, is_logged=request.is_logged, is_owed=is_owed)
        else:
            self._catch_up()
            present = read() if is_owed else None if request.is_logged else request.carry_out(read)
        answer = request.outcome() if request.is_logged else present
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
