"""Has a worker tell its node when its own code ends it, since a kill from outside must never change a replay's inputs.

Faults, and exits by C, are seen to natively. These are the ways out that pass both by.
"""

from __future__ import annotations

import _thread
import functools
import os
import posix
import signal
from typing import Any, NoReturn

from upwell._core import procfs
from upwell._core.process import process
from upwell._core.recording import unrecorded
from upwell._native import Recorder, TaskContext, die_with_children, trap_warnings

_HARMLESS = {0, signal.SIGCHLD, signal.SIGURG, signal.SIGWINCH, signal.SIGCONT}
_STOPS = {signal.SIGSTOP, signal.SIGTSTP, signal.SIGTTIN, signal.SIGTTOU}
_OWN_INTERRUPT = signal.SIGRTMIN + 5
"""A SIGINT from outside ends a worker. One that its own code or a child sends raises `KeyboardInterrupt`."""


def install() -> None:
    """Before any other shim, so that these see the PIDs that the kernel does."""
    real_exit, real_kill, real_raise, getpid = os._exit, os.kill, signal.raise_signal, os.getpid
    real_kill_group, real_kill_thread = os.killpg, signal.pthread_kill
    real_interrupt = _thread.interrupt_main
    real_kill_by_descriptor: Any = getattr(signal, "pidfd_send_signal", None)  # Some builds of Python lack it.
    signal.signal(_OWN_INTERRUPT, signal.default_int_handler)

    @functools.wraps(real_exit)
    def exit_now(status: int) -> NoReturn:
        TaskContext.say_last_words()
        real_exit(status)

    @functools.wraps(real_kill)
    def kill(pid: int, number: int, /) -> None:
        if pid == getpid():
            _prepare_for(number := _to_oneself(number))
        elif number:
            Recorder.note_unrecorded()
        real_kill(pid, number)

    @functools.wraps(real_raise)
    def raise_signal(number: int, /) -> None:
        _prepare_for(number := _to_oneself(number))
        real_raise(number)

    @functools.wraps(real_interrupt)
    def interrupt_main(number: int = signal.SIGINT, /) -> None:
        real_interrupt(_to_oneself(number))

    @functools.wraps(real_kill_group)
    def kill_group(group: int, number: int, /) -> None:
        if group in (0, os.getpgrp()) and _is_fatal(number):
            TaskContext.say_last_words()
        elif number:
            Recorder.note_unrecorded()
            TaskContext.explain_end_of(group)
        real_kill_group(group, number)

    @functools.wraps(real_kill_thread)
    def kill_thread(thread: int, number: int, /) -> None:
        _prepare_for(number := _to_oneself(number))
        real_kill_thread(thread, number)

    @functools.wraps(real_kill_by_descriptor)
    def kill_by_descriptor(descriptor: int, number: int, /, *rest: Any) -> None:
        real_kill_by_descriptor(descriptor, 0, *rest)  # It checks the arguments.
        if _stands_for(descriptor, getpid()):
            _prepare_for(number := _to_oneself(number))
        elif number:
            Recorder.note_unrecorded()
        real_kill_by_descriptor(descriptor, number, *rest)

    def replacing(real: Any) -> Any:
        @functools.wraps(real)
        def execute(path: Any, *args: Any, **keywords: Any) -> Any:
            if isinstance(path, int) or posix.access(path, os.X_OK):  # `execvp` tries each folder in turn.
                TaskContext.say_last_words()
            return real(path, *args, **keywords)

        return execute

    # A function is pickled by the name of the module that defines it.
    execv, execve = replacing(os.execv), replacing(os.execve)
    os.supports_fd.add(execve)
    for module in os, posix:
        vars(module).update(_exit=exit_now, kill=kill, killpg=kill_group, execv=execv, execve=execve)
    raise_signal.__module__ = kill_thread.__module__ = signal.__name__
    vars(signal).update(raise_signal=raise_signal, pthread_kill=kill_thread)
    if real_kill_by_descriptor:
        kill_by_descriptor.__module__ = signal.__name__
        vars(signal).update(pidfd_send_signal=kill_by_descriptor)
    vars(_thread).update(interrupt_main=interrupt_main)


def overhear_warnings() -> None:
    # `upwell slurm` blocks SIGTERM and others, so that work outlasts the warning of a preemption. But a task's own
    # children would inherit that, and `terminate()` would not end them.
    if signal.SIGTERM in (warnings := signal.pthread_sigmask(signal.SIG_BLOCK, [])):
        signal.signal(signal.SIGTERM, _hear_warning)  # For code that sets a handler, and later puts this one back.
        trap_warnings(list(warnings | {signal.SIGPWR}))
        os.register_at_fork(after_in_child=lambda: signal.signal(signal.SIGTERM, signal.SIG_DFL))
        signal.pthread_sigmask(signal.SIG_UNBLOCK, warnings)


def _hear_warning(number: int, _frame: object) -> None:
    die_with_children(number)


def has_users_handler(number: int) -> bool:
    return callable(handler := signal.getsignal(number)) and handler is not _hear_warning


@unrecorded()
def _stands_for(descriptor: int, pid: int) -> bool:
    info = procfs.read(f"fdinfo/{descriptor}")
    return b"\nPid:\t%d\n" % pid in info or os.path.samestat(os.fstat(descriptor), os.stat("/proc/self"))


def _to_oneself(number: int) -> Any:
    return _OWN_INTERRUPT if number == signal.SIGINT and signal.getsignal(number) == signal.SIG_DFL else number


def _prepare_for(number: int) -> None:
    """This process is about to send itself that signal."""
    if process.script:
        process.script.note_own_signal(number)
    if _is_fatal(number):
        TaskContext.say_last_words()


def _is_fatal(number: int) -> bool:
    is_signal = number in signal.valid_signals() - _HARMLESS - _STOPS
    return is_signal and (number == signal.SIGKILL or signal.getsignal(number) == signal.SIG_DFL)
