"""A submitted script, as its worker runs it. It ends as under `python`: the interpreter is finalised."""

from __future__ import annotations

import atexit
import builtins
import contextlib
import ctypes
import gc
import linecache
import os
import sys
import threading
import types
import weakref
from typing import IO, TYPE_CHECKING, Any, NoReturn

from upwell._errors import user_traceback
from upwell._native import Performer, Recorder
from upwell._process import attached, process, thread
from upwell._script_output import Output

if TYPE_CHECKING:
    from upwell._native import Run

_SIGNALLED = 128
"""Plus the signal's number, as a shell has it."""


class SubmittedScript:
    """An actor rather than a task, because a script takes over its process: `__main__`, `argv` and both streams.

    `upwell list jobs` and `upwell stop` know it by its name.
    """

    def run_submitted_script(self, path: str, source: str, argv: list[str]) -> NoReturn:
        assert thread.run is not None
        exits = _Exits(thread.run, os.path.basename(path))
        process.is_script = True
        vars(sys).update(stdout=(out := _stream(1)), __stdout__=out, stderr=(err := _stream(2)), __stderr__=err)
        sys.modules["__main__"] = types.ModuleType("__main__")
        namespace = vars(sys.modules["__main__"])
        # Frames that never return lead to the script's globals, so Python would not let go of them by itself.
        _on_finalising = weakref.ref(sys.modules["__main__"], lambda _: _release(namespace))
        exits.end_in_order(_execute(path, source, argv, namespace))


class _Exits:
    """Each way for the script to end makes its status the call's result. Any other end of a worker is a crash."""

    def __init__(self, run: Run, name: str) -> None:
        assert process.actor is not None
        self._run, self._session = run, attached().session
        # With this beside its result, a script that has ended is never replayed.
        self._checkpoint = process.actor.save()
        self._output = Output(self._session, name, run.driver)
        self._ending = threading.Lock()
        self._real_exit, self._real_execve = os._exit, os.execve
        vars(os).update(_exit=self._exit, execve=self._execve, execv=lambda path, argv: self._execve(path, argv, None))

    def end_in_order(self, status: int) -> NoReturn:
        if not process.is_script:  # The script has forked, and this is the child.
            ctypes.pythonapi.Py_Exit(status)
        # Python would do these two itself, but they may still use the cluster, and run for long.
        threading._shutdown()  # type: ignore[attr-defined]
        atexit._run_exitfuncs()
        if process.actor and process.actor.background:
            from upwell._worker.overlap.spawning import leave_turns

            process.actor.background.end_call()
            leave_turns()
        gc.unfreeze()
        self._end(status, is_orderly=True)

    def _exit(self, status: int) -> NoReturn:
        is_engines = sys._getframe(1).f_globals.get("__name__", "").startswith("upwell.")
        if is_engines or not process.is_script:
            self._real_exit(status)
        self._end(status, is_orderly=False)

    def _execve(self, path: Any, argv: Any, env: Any) -> NoReturn:
        """The program runs as a child, since this process has the session."""
        env = os.environ if env is None else env
        if not process.is_script:
            self._real_execve(path, argv, env)
        Recorder.set_paused(True)
        status = os.waitstatus_to_exitcode(os.waitpid(os.posix_spawn(path, argv, env), 0)[1])
        self._end(status if status >= 0 else _SIGNALLED - status, is_orderly=False)

    def _end(self, status: int, *, is_orderly: bool) -> NoReturn:
        self._ending.acquire()  # For good: any other thread that comes here waits for the process to end.
        Performer(self._session).act_for(self._run.id)
        with contextlib.suppress(OSError):
            os.setpgid(0, 0)  # What it leaves running is not ended with its worker.
        thread.run = None  # So no savepoint is taken from here on.
        self._output.end(status % 256, is_orderly, self._checkpoint)


def _stream(descriptor: int) -> IO[str]:
    return open(descriptor, "w", buffering=1, encoding="utf-8", errors="backslashreplace", closefd=False)


def _execute(path: str, source: str, argv: list[str], namespace: dict[str, Any]) -> int:
    namespace.update(__file__=path, __builtins__=builtins)
    sys.argv = argv
    # This machine may have no such file, or another version of it.
    linecache.cache[path] = len(source), None, source.splitlines(keepends=True), path
    try:
        try:
            exec(compile(source, path, "exec", dont_inherit=True), namespace)
        except SystemExit:
            raise
        except BaseException as error:
            _report(error)
            return 1
    except SystemExit as request:
        if request.code is None or isinstance(request.code, int):
            return request.code or 0
        print(request.code, file=sys.stderr)
        return 1
    return 0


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
    code = types.ModuleType, types.FunctionType, types.BuiltinFunctionType, type, int, float, str
    for name in list(reversed(namespace)):
        if not issubclass(type(namespace.get(name)), code):
            namespace.pop(name, None)
    gc.collect()
    for name in list(reversed(namespace)):
        namespace.pop(name, None)
