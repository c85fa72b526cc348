"""A submitted script, as its worker runs it. It ends as under `python`: the interpreter is finalised."""

from __future__ import annotations

import _thread
import atexit
import builtins
import contextlib
import ctypes
import errno
import functools
import gc
import importlib.util
import linecache
import os
import posix
import signal
import sys
import threading
import time
import types
import weakref
from typing import IO, TYPE_CHECKING, Any, NamedTuple, NoReturn

import upwell
from upwell._commands import submitted_folders
from upwell._commands.script_output import Output
from upwell._core import inherited_context, measures, names, procfs
from upwell._core.errors import user_traceback
from upwell._core.high_descriptors import FIRST_OF_ENGINE
from upwell._core.process import attached, process, thread
from upwell._core.recording import recall, record, replayed, site_of, unrecorded
from upwell._core.sources import importer
from upwell._decorator import remote
from upwell._driver.ending import before_exit
from upwell._native import JobNotes, Leftovers, Recorder, Spooler, TaskContext
from upwell._worker.patching.import_hooks import when_imported

if TYPE_CHECKING:
    from collections.abc import Callable, Container, Iterator

    from upwell._native import ObjectRef, Run

_SIGNALLED = 128
"""Plus the signal's number, as a shell has it."""
_REQUESTS_TO_END = signal.SIGTERM, signal.SIGHUP, signal.SIGINT, signal.SIGQUIT, signal.SIGUSR1, signal.SIGUSR2
STOP_SIGNALS = signal.SIGRTMIN + 6, signal.SIGRTMIN + 7
"""The second has a native handler, for a script that never comes back to Python."""
_STOPPED = 1
"""The status of a script that has been stopped, whatever it makes of that."""
_BRIEF_LIFETIME_S = 60
_MAX_BRIEF_LIVES = 3
"""In a row. A script that is started afresh is a new actor, so its node does not count its crashes."""
_STORED_AS = "upwell." + "_script"
"""A part of its sites, which stays whatever this module is called."""
_UNREPLAYABLE = site_of(_STORED_AS, "unreplayable")
_OUTSIDE = site_of(_STORED_AS, "outside")
_RESULT = site_of(_STORED_AS, "result")
_ENDED = site_of(_STORED_AS, "ended")
"""Not every outcome can be logged."""
_RESUMED = "The script has lost its process. Its run goes on from its checkpoints, as after Tuner.restore()."
_SKIPPED = "no snapshot has what the callbacks of a finished run did to its variables and open files"


_names_in_use = {"__builtins__", "__spec__", "__loader__"}
"""The script's globals that Python or any of its functions may read."""


class Entry(NamedTuple):
    """How a script finds itself on its node, if not by the path that it was submitted from."""

    module: str | None
    place: str | None
    """Within its job's `working_dir`."""
    beside: str | None = None
    """If it is a link, the folder of the file that it leads to. That is relative too, if it can be."""


class _Arguments(list[str]):
    """They bring the script's family and entry, since its actor's interface must stay as it was released."""

    def __init__(self, argv: list[str], entry: Entry | None) -> None:
        super().__init__(argv)
        self.family = os.urandom(16).hex()
        if entry:
            self.entry = entry


def new_host(job_name: str | None = None, *tickets: ObjectRef[Any]) -> Any:
    """It claims the job's name, which then stays taken for as long as the job is listed."""
    host: Any = remote(num_cpus=0)(QueuedScript if tickets else SubmittedScript)
    return (host.options(name=job_name, namespace=names.OF_JOBS) if job_name else host).remote(*tickets)


def submit(
    host: Any, path: str, source: str, argv: list[str], entry: Entry | None, brief_lives: int = 0
) -> ObjectRef[Any]:
    call: ObjectRef[Any] = host.run_submitted_script.remote(path, source, _Arguments(argv, entry), brief_lives)
    return call


class SubmittedScript:
    """An actor rather than a task, because a script takes over its process: `__main__`, `argv` and both streams.

    `upwell list jobs` and `upwell stop` know it by its name.
    """

    def run_submitted_script(self, path: str, source: str, argv: list[str], brief_lives: int) -> NoReturn:
        """One of format 35 or 36 has no `family`, and its classes keep the IDs that they had."""
        assert thread.run is not None
        family, entry, argv = getattr(argv, "family", ""), getattr(argv, "entry", None), list(argv)
        if family:
            when_imported("multiprocessing.process", lambda module: inherited_context.name_family(module, family))
        script = process.script = Script(thread.run, path, source, argv, brief_lives)
        script.family, script.entry = family, entry
        attached().session.flush()  # So that the node has its will.
        if recall(_UNREPLAYABLE):
            script.start_afresh()
        vars(sys).update(stdout=(out := _stream(1)), __stdout__=out, stderr=(err := _stream(2)), __stderr__=err)
        del out, err  # Their end flushes what a finaliser has printed, and this frame has none.
        sys.modules["__main__"] = types.ModuleType("__main__")
        namespace = vars(sys.modules["__main__"])
        # Frames that never return lead to the script's globals, so Python would not let go of them by itself.
        _on_finalising = weakref.ref(sys.modules["__main__"], lambda _: _release(namespace))
        script.end_in_order(_execute(path, source, argv, entry, namespace), namespace)


class QueuedScript(SubmittedScript):
    def __init__(self, _ticket: object) -> None:
        """So the job has no process until that is ready."""


QueuedScript.__name__ = SubmittedScript.__name__


class Script:
    """Each way for the script to end makes its status the call's result. Its node does that for a last crash."""

    family = ""
    entry: Entry | None = None
    _is_stopping = False

    as_submitted = staticmethod(submitted_folders.as_submitted)
    read = staticmethod(submitted_folders.read)
    has_written = staticmethod(submitted_folders.has_written)

    def __init__(self, run: Run, path: str, source: str, argv: list[str], brief_lives: int) -> None:
        from upwell._commands.own_changes import OwnChanges  # `upwell submit` has no use for a worker's modules.

        assert process.actor is not None
        self._attachment, self.driver = attached(), run.driver
        self._session, self._call, self._brief_lives = self._attachment.session, (path, source, argv[:]), brief_lives
        self._began_at, self._began_on = replayed(site_of(_STORED_AS, "began"), _now_and_here)
        # With this beside its result, a script that has ended is never replayed.
        self.output = self._output = Output(self._session, os.path.basename(path), run, process.actor.save())
        self.own_changes = OwnChanges(self._attachment.program)
        self._ending = threading.Lock()
        self._counting = threading.Lock()
        self.live_runs = 0
        """Of Tune or Train. No savepoint is taken while there are any."""
        self.coming_runs: set[int] = set()
        """The output snapshot ahead of one is kept in reserve while it lasts."""
        self._older_groups: list[str] = []
        signal.signal(STOP_SIGNALS[0], lambda *_: self._hear_stop() if process.is_script else None)
        self._workers_handler = signal.getsignal(signal.SIGTERM)
        _note_handlers()
        _stand_in_for_exits()
        process.snapshot_hooks.append(_EngineDescriptors(self._output))

    def own_descriptors(self) -> list[int]:
        return self._output.own_descriptors()

    def may_have_output_snapshots(self) -> bool:
        return not self.live_runs and not self._ending.locked()

    def note_own_signal(self, number: int) -> None:
        """A script that passes on a signal from outside has not chosen to end. Its machine may be going down."""
        if number not in _REQUESTS_TO_END or number in signal.pthread_sigmask(signal.SIG_BLOCK, []):
            return
        if Spooler.has_default_action(number) and not Spooler.has_heard_stranger():
            self.end(_SIGNALLED + number, is_orderly=False)

    def end_in_order(self, status: int, namespace: dict[str, Any]) -> NoReturn:
        if not process.is_script:  # The script has forked, and this is the child.
            ctypes.pythonapi.Py_Exit(status)
        # Python would do these two itself, but they may still use the cluster, and run for long.
        threading._shutdown()  # type: ignore[attr-defined]
        atexit._run_exitfuncs()
        for wait in before_exit:
            wait()
        if thread.run:
            measures.end_step(thread.run.id)
        _finalize_ahead_of_last_output_snapshot(namespace)
        if process.actor and process.actor.background:
            from upwell._worker.replay.spawning import leave_turns

            process.actor.background.end_call()
            leave_turns()
        process.end_output_snapshots()  # It can still have a last one.
        gc.unfreeze()
        self.end(status, is_orderly=True)

    def outside_history(self, work: Callable[[], Any]) -> Any:
        """For a run of Tune or Train, which has its own recovery. A replay does it live, then goes on replaying."""
        # `upwell submit` has no use for a worker's modules.
        from upwell._worker.effects.files.handles import placed_writers
        from upwell._worker.replay import notices, outside
        from upwell._worker.replay.contents import NO_STEP
        from upwell._worker.replay.spawning import without_turns

        if (run := thread.run) is None and not Recorder.is_recording():
            return work()
        task_context = TaskContext(self._session)
        if not (past := recall(_OUTSIDE)):
            record(_OUTSIDE, True)
        ending = outside.Request(site := replayed(_RESULT, lambda: site_of(os.urandom(8))))
        if (has_ended := recall(site_of(_ENDED, site))) or ending.is_logged:
            notices.refuse("skipped", _SKIPPED)
        for writer in placed_writers() if past else ():
            if writer.can_rewind():
                writer.rewind()  # The run's callbacks may write to it.
        restores = outside.restores

        def work_for_no_step() -> Any:
            thread.run, input_stream = None, Recorder.enter(None)
            task_context.act_for(NO_STEP)
            try:
                with self._live_run() as older_groups:
                    self.coming_runs.discard(site)
                    if past or outside.restores != restores:
                        self._session.warn_once(self.driver, "resumed", _RESUMED)
                        names.end_all(older_groups)
                    return work()
            finally:
                task_context.act_for(run.id if run else None)
                Recorder.enter(input_stream)
                thread.run = run

        def end(outcome: Any) -> None:
            if not has_ended:
                record(site_of(_ENDED, site), True)
            ending.end(outcome)
            outside.save()

        if not ending.is_logged:
            self.coming_runs.add(site)
        upwell.put(None)  # That goes to the log with it, as do the inputs that have led here.
        if ending.is_logged:
            return without_turns(ending.outcome)
        self._session.flush()  # So does any output snapshot.
        try:
            result = without_turns(work_for_no_step)
        except Exception as error:
            end(outside.raised(error))
            raise
        end(result)
        return result

    @contextlib.contextmanager
    def _live_run(self) -> Iterator[list[str]]:
        """Gives the placement groups that belong to none of the runs that this process is making."""
        with self._counting:
            if not self.live_runs:
                self._older_groups = names.of_libraries()
            self.live_runs += 1
            TaskContext.set_outside_history(True)
        try:
            yield self._older_groups
        finally:
            with self._counting:
                self.live_runs -= 1
                TaskContext.set_outside_history(self.live_runs > 0)
            process.resume_output_snapshots()

    def note_unreplayable(self) -> None:
        """So that a later attempt need not run as far as this to find that out."""
        if Recorder.is_recording():
            record(_UNREPLAYABLE, True)

    def start_afresh(self) -> None:
        """For a replay that cannot go on. The job passes to a new script, and this one ends, as do its actors.

        It returns only if the script keeps dying.
        """
        with unrecorded():
            is_brief = time.time() - self._began_at < _BRIEF_LIFETIME_S
            has_crashed = any(node["Alive"] and node["NodeID"] == self._began_on for node in upwell.nodes())
        brief_lives = self._brief_lives + has_crashed if is_brief else 0
        if brief_lives < _MAX_BRIEF_LIVES:
            names.end_all(names.of_libraries())
            thread.attachment = self._attachment
            successor = submit(new_host(), *self._call, self.entry, brief_lives)
            JobNotes(self._session).runs(self.driver, successor._id)
            self.end(0, is_orderly=False, successor=successor)

    def end(self, status: int, *, is_orderly: bool, successor: ObjectRef[Any] | None = None) -> NoReturn:
        self._ending.acquire()  # For good: any other thread that comes here waits for the process to end.
        Leftovers.release_all_but([])  # What it leaves running is not ended with its worker.
        with contextlib.suppress(OSError):
            os.setpgid(0, 0)
        thread.run = None  # So no savepoint is taken from here on.
        process.end_output_snapshots()
        self._output.end(_STOPPED if self._is_stopping else status % 256, is_orderly, successor)

    def _hear_stop(self) -> None:
        """A script with a handler for SIGTERM may save its work, until `upwell stop` sends its second signal."""
        self._is_stopping, handler = True, signal.getsignal(signal.SIGTERM)
        with contextlib.suppress(OSError), unrecorded():
            os.write(2, b"upwell: the job has been stopped\n")
        if callable(handler) and handler is not self._workers_handler:
            signal.raise_signal(signal.SIGTERM)
        else:
            _thread.start_new_thread(self._stop, ())

    def _stop(self) -> NoReturn:
        """It ends with a result, since that has its output. Its node ends its descendants."""
        self._ending.acquire()
        Leftovers.release_set_apart()
        self._output.end(_STOPPED, False, None)


class _EngineDescriptors:
    """Those that the script did not open, which it cannot close or replace."""

    def __init__(self, output: Output) -> None:
        from upwell._worker.patching import sites

        self._output, self._scripts = output, {0, 1, 2}
        self._certain: set[int] | None = None
        """During an attempt at a snapshot while the script's threads run on, and may open more."""
        self.after_snapshot(is_restored=False)
        real_close, real_close_range, real_dup2, real_fdopen = os.close, os.closerange, os.dup2, os.fdopen

        def close(fd: int) -> None:
            if not self._is_kept(fd) or (_is_called_by_engine() and self._let_go(fd)):
                real_close(fd)

        def close_range(low: int, high: int, /) -> None:
            for kept in sorted(self._engines):
                if low <= kept < high and self._is_kept(kept):
                    real_close_range(low, kept)
                    low = kept + 1
            real_close_range(low, high)

        def dup2(fd: int, fd2: int, inheritable: bool = True) -> int:
            if not self._is_kept(fd2) or (_is_called_by_engine() and self._let_go(fd2)):
                return real_dup2(fd, fd2, inheritable)
            if _identity(fd) != _identity(os.devnull):  # That is another way to close it.
                raise OSError(errno.EBADF, f"Descriptor {fd2} is Upwell's own. Take one below {FIRST_OF_ENGINE}")
            return fd2

        def fdopen(fd: int, *args: Any, **keywords: Any) -> Any:
            if isinstance(fd, int) and self._is_kept(fd) and not (_is_called_by_engine() and self._let_go(fd)):
                raise OSError(errno.EBADF, os.strerror(errno.EBADF))
            return real_fdopen(fd, *args, **keywords)

        for name, replacement in ("close", close), ("closerange", close_range), ("dup2", dup2):
            setattr(posix, name, sites.replace(os, name, replacement))
        sites.replace(os, "fdopen", fdopen)

    def _is_kept(self, descriptor: int) -> bool:
        """The engine may have closed it since, and the number may now be the script's."""
        known = self._engines.get(descriptor)
        return process.is_script and known is not None and _identity(descriptor) == known

    def _let_go(self, descriptor: int) -> bool:
        self._engines.pop(descriptor, None)
        Spooler.guard(list(self._engines))
        return True

    def before_snapshot(self) -> list[int]:
        from upwell._worker.replay.moments import busy_thread

        kept = {it for it in list(self._engines) if self._is_kept(it)}
        self._scripts, self._certain = _open_descriptors() - kept, kept if busy_thread(()) else None
        if self._certain is None:
            self._keep(set())
        return []

    def after_snapshot(self, *, is_restored: bool) -> None:
        if self._certain is None or is_restored:
            self._keep(_open_descriptors() - self._scripts)
        else:
            self._keep({*self._certain, *self._output.spoolers_descriptors})

    def _keep(self, descriptors: set[int]) -> None:
        self._engines = {it: _identity(it) for it in descriptors}
        Spooler.guard(list(self._engines))


@unrecorded()
def _identity(file: int | str) -> tuple[int, int] | None:
    with contextlib.suppress(OSError):
        status = os.stat(file)
        return status.st_dev, status.st_ino
    return None


def _is_called_by_engine() -> bool:
    return bool(sys._getframe(2).f_globals.get("__name__", "").startswith("upwell."))


@unrecorded()
def _open_descriptors() -> set[int]:
    # One of those that are listed was the listing's own.
    return {number for number in procfs.descriptors() if os.path.lexists(procfs.link_to(number))}


def _note_handlers() -> None:
    set_for_real = signal.signal

    @functools.wraps(set_for_real)
    def set_handler(signalnum: int, handler: Any) -> Any:
        earlier = set_for_real(signalnum, handler)
        Spooler.note_default_action(signalnum)
        return earlier

    vars(signal).update(signal=set_handler)


@unrecorded()
def _now_and_here() -> tuple[float, str]:
    return time.time(), upwell.get_runtime_context().get_node_id()


def _stand_in_for_exits() -> None:
    real_exit, real_execve = os._exit, os.execve

    @functools.wraps(real_exit)
    def exit_now(status: int) -> NoReturn:
        if process.script is None:
            real_exit(status)
        if _is_called_by_engine():
            signal.raise_signal(signal.SIGKILL)  # Its node would take an exit's status for the script's.
        process.script.end(status, is_orderly=False)

    @functools.wraps(real_execve)
    def execve(path: Any, argv: Any, env: Any) -> NoReturn:
        if process.script is None:
            real_execve(path, argv, env)
        Recorder.set_paused(True)
        # The program runs as a child, since this process has the session.
        status = os.waitstatus_to_exitcode(os.waitpid(os.posix_spawn(path, argv, env), 0)[1])
        process.script.end(status if status >= 0 else _SIGNALLED - status, is_orderly=False)

    execv = functools.wraps(os.execv)(lambda path, argv: execve(path, argv, os.environ))
    # A function is pickled by the name of the module that defines it.
    for module in os, posix:
        vars(module).update(_exit=exit_now, execve=execve, execv=execv)


def _stream(descriptor: int) -> IO[str]:
    return open(descriptor, "w", buffering=1, encoding="utf-8", errors="backslashreplace", closefd=False)


def _execute(path: str, source: str, argv: list[str], entry: Entry | None, namespace: dict[str, Any]) -> int:
    sys.argv = argv
    try:
        try:
            path = _enter(entry, path, namespace) if entry else path
            namespace.update(__file__=path, __builtins__=builtins)
            if process.mender and (edited := process.mender.edited_source(path)):
                source = importlib.util.decode_source(edited)
            # This machine may have no such file, or another version of it.
            linecache.cache[path] = len(source), None, source.splitlines(keepends=True), path
            if process.mender:
                from upwell._commands.reentry import holding

                holding.begin(path)
            _names_in_use.update(_names_in_functions(code := importer.compiled(source, path)))
            exec(code, namespace)
        except SystemExit:
            raise
        except BaseException as error:
            _report(error)
            if process.mender and isinstance(error, Exception):
                process.mender.hold_script(error)
            return _SIGNALLED + signal.SIGINT if type(error) is KeyboardInterrupt else 1
    except SystemExit as request:
        if request.code is None or isinstance(request.code, int):
            return request.code or 0
        print(request.code, file=sys.stderr)
        return 1
    return 0


def _enter(entry: Entry, path: str, namespace: dict[str, Any]) -> str:
    """Does what `python` does ahead of a script or a module. Returns the path that its file has here."""
    if entry.place:
        path = os.path.abspath(entry.place)
    if entry.module:
        if not (spec := importlib.util.find_spec(entry.module)):
            raise ModuleNotFoundError(f"No module named {entry.module!r} on this node. Send it by --working-dir.")
        path = sys.argv[0] = spec.origin or path
        namespace.update(__spec__=spec, __loader__=spec.loader, __package__=spec.parent, __cached__=spec.cached)
    else:
        sys.path[:] = dict.fromkeys([os.path.abspath(entry.beside or os.path.dirname(path)), *sys.path])
        sys.argv[0] = entry.place or path
    return path


def _report(error: BaseException) -> None:
    try:
        if sys.excepthook is not sys.__excepthook__:
            sys.excepthook(type(error), error, error.__traceback__ and error.__traceback__.tb_next)
            return
    except Exception as second:
        error = second
    os.write(2, user_traceback(error).encode(errors="backslashreplace"))


def _release(namespace: dict[str, Any]) -> None:
    """The latest first, and code and constants last, so that each finaliser finds what it uses."""
    _release_data(namespace)
    for name in list(reversed(namespace)):
        namespace.pop(name, None)


def _finalize_ahead_of_last_output_snapshot(namespace: dict[str, Any]) -> None:
    """None can be taken once the interpreter is ending. But until then threads, streams and handlers may run."""
    from upwell._worker.replay import native_races

    if process.has_output_snapshots() and not native_races.have_threads_run():
        _release_data(namespace, kept=_names_in_use)


def _names_in_functions(code: types.CodeType) -> set[str]:
    inner = (it for it in code.co_consts if isinstance(it, types.CodeType))
    return {name for it in inner for name in (*it.co_names, *_names_in_functions(it))}


def _release_data(namespace: dict[str, Any], kept: Container[str] = ()) -> None:
    code = types.ModuleType, types.FunctionType, types.BuiltinFunctionType, type, int, float, str
    for name in list(reversed(namespace)):
        if name not in kept and not issubclass(type(namespace.get(name)), code):
            namespace.pop(name, None)
    gc.collect()
