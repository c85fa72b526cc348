"""Slurm sends the signal that a job has asked for either to each task's launcher or to all of its processes.

Whichever it is, the script hears it once, and the nodes do not hear it at all.
"""

from __future__ import annotations

import collections
import contextlib
import os
import select
import signal
import subprocess
import time
from collections.abc import Callable, Iterable, Iterator

from upwell import _native

DRAIN = signal.SIGRTMAX
"""A node takes it as it would SIGTERM."""
_FAULTS = {signal.SIGSEGV, signal.SIGBUS, signal.SIGILL, signal.SIGFPE, signal.SIGTRAP, signal.SIGSYS}
_STOPS = {signal.SIGTSTP, signal.SIGTTIN, signal.SIGTTOU}
_HARMLESS = {signal.SIGCONT, signal.SIGURG, signal.SIGWINCH, signal.SIGPIPE, signal.SIGXFSZ}
"""To a Python program, which ignores the last two."""
ALL = signal.valid_signals() - {signal.SIGKILL, signal.SIGSTOP, signal.SIGCHLD, DRAIN} - _FAULTS
FATAL = ALL - _STOPS - _HARMLESS
_IGNORED = {signal.SIGUSR1, signal.SIGUSR2, *_STOPS}
"""Workers' children inherit this. Any other signal must still end them, since programs use it for that."""
_BROADCAST_S = 1.0


def handle(numbers: Iterable[int], handler: Callable[[int], object]) -> None:
    for each in numbers:
        signal.signal(each, lambda number, _frame: handler(number))


@contextlib.contextmanager
def blocked(numbers: Iterable[int]) -> Iterator[None]:
    mask = signal.pthread_sigmask(signal.SIG_BLOCK, numbers)
    try:
        yield
    finally:
        signal.pthread_sigmask(signal.SIG_SETMASK, mask)


def shield_node() -> None:
    """Between its fork, made with `ALL` blocked, and its exec. What stays blocked, its workers overhear."""
    for number in _IGNORED:
        signal.signal(number, signal.SIG_IGN)
    signal.pthread_sigmask(signal.SIG_SETMASK, FATAL - _IGNORED)


class Forwarder:
    """Passes on a signal unless the script has had it too. An idle child, which reports what it hears, tells that."""

    def __init__(self, script: subprocess.Popen[bytes]) -> None:
        self._script = script
        self._heard: collections.Counter[int] = collections.Counter()
        self._reports, writing = os.pipe()
        os.set_blocking(self._reports, False)
        with blocked(ALL):
            if not os.fork():
                _report_signals(writing)
            handle(ALL, self._forward)
        os.close(writing)

    def _forward(self, number: int) -> None:
        """Another signal may interrupt it, and read the report of this one."""
        deadline = time.monotonic() + _BROADCAST_S
        while not self._heard[number] and (left_s := deadline - time.monotonic()) > 0:
            select.select([self._reports], [], [], left_s)
            with contextlib.suppress(BlockingIOError):
                self._heard.update(os.read(self._reports, select.PIPE_BUF))
        if self._heard[number]:
            self._heard[number] -= 1
        else:
            self._script.send_signal(number)


def _report_signals(pipe: int) -> None:
    try:
        _native.die_with_parent()
        while True:
            os.write(pipe, bytes([signal.sigwait(ALL)]))
    finally:
        os._exit(0)
