"""Interrupts each kind of change to files at each system call that the kernel sees, those of SQLite and the engine too.

Each must end as the same code does in plain Python. A program sweeps the few that it names, unless it is given `--all`,
or the names of kinds and of ways to run them. Workers import this too.
"""

import contextlib
import ctypes
import os
import posix
import subprocess
import sys
import time
from pathlib import Path

from tools import file_changes
import upwell

_WAYS = "task", "actor", "snapshots"
"""The actor prepares in one call and makes its changes in the next. The last is a task that needs output snapshots."""
_AT_ONCE = 24


def _steps_of(kind, folders):
    for folder in folders:
        folder.mkdir()
    with contextlib.closing(kind(*folders)) as steps:
        yield next(steps)
        yield (value := next(steps))
    yield value, *map(file_changes.contents_of, folders)


class Changer:
    def prepare(self, kind, folders):
        self.steps = _steps_of(kind, folders)
        next(self.steps)

    def change(self, report):
        """Only its first attempt waits to be followed. The engine is told nothing of that."""
        with upwell._core.recording._Unrecorded(), contextlib.suppress(FileExistsError):
            posix.symlink(posix.readlink("/proc/self"), f"{report}.pid")
            while not posix.access(report, os.F_OK):
                time.sleep(0.02)
        next(self.steps)
        with upwell._core.recording._Unrecorded(), contextlib.suppress(FileExistsError):
            posix.mkdir(f"{report}.end")
        return next(self.steps)


@upwell.remote(max_calls=1)
def change(kind, folders, report, way):
    (changer := Changer()).prepare(kind, folders)
    if way == "snapshots":
        ctypes.CDLL(None).getrandom(ctypes.create_string_buffer(8), 8, 0)
    return changer.change(report)


class _Trial:
    def __init__(self, kind, way, number, blow, roots, options):
        self.name, self._number, self._tracer = f"{kind.__name__}-{way}-{number}", number, None
        self._report, self._orders = f"{roots[2]}/{self.name}", [str(number), blow, *roots[:2]]
        folders = [Path(root, f"{self.name}.{place}") for place, root in enumerate(roots[:2])]
        if way == "actor":
            actor = upwell.remote(Changer).options(**options).remote()
            actor.prepare.remote(kind, folders)
            self._ref = actor.change.remote(self._report)
        else:
            self._ref = change.options(**options).remote(kind, folders, self._report, way)

    def calls(self):
        with contextlib.suppress(FileNotFoundError):
            return Path(self._report).read_text().splitlines()
        return []

    def has_arrived(self):
        if not self._tracer and os.path.islink(link := f"{self._report}.pid"):
            program = [sys.executable, "-S", Path(__file__).with_name("tracer.py")]
            self._tracer = subprocess.Popen([*program, os.readlink(link), self._report, *self._orders])
        return self.call() or upwell.wait([self._ref], timeout=0)[0]

    def call(self):
        """The one at which it was interrupted."""
        return "".join(self.calls()[self._number - 1 : self._number])

    def has_synced_again(self):
        return not self.call() or self.call().split()[1] in (it.split()[1] for it in self.calls()[self._number :])

    def outcome(self):
        try:
            return upwell.get(self._ref, timeout=60)
        except Exception as error:
            return f"{type(error).__name__}: {error}"
        finally:
            if self._tracer:
                self._tracer.kill()
                self._tracer.wait()


def _begin(kind, way, numbers, *setting):
    trials, deadline = [_Trial(kind, way, number, *setting) for number in numbers], time.monotonic() + 100
    while late := [it.name for it in trials if not it.has_arrived()]:
        assert time.monotonic() < deadline, f"{late} never came to their calls"
        time.sleep(0.02)
    return trials


def calls_of(kind, roots):
    (whole,) = _begin(kind, "task", [0], "hold", roots, {})
    whole.outcome()
    return whole.calls()


def _sweep_one(kind, way, strike, blow, roots, options):
    *_, expected = _steps_of(kind, [Path(roots[2], f"plain-{kind.__name__}-{way}.{place}") for place in range(2)])
    (whole,) = _begin(kind, way, [0], blow, roots, options)
    assert (got := whole.outcome()) == expected, f"{whole.name}: got {got}, expected {expected}"
    numbers, wrong, struck = range(1, len(whole.calls()) + 1), 0, 0
    for first in range(0, len(numbers), _AT_ONCE):
        trials = _begin(kind, way, numbers[first : first + _AT_ONCE], blow, roots, options)
        strike()
        for trial in trials:
            is_right = (got := trial.outcome()) == expected
            if blow == "fail":
                is_told = any(it in str(got) for it in ("Input/output error", "disk I/O error", "fsync failed"))
                is_right = is_told or (is_right and trial.has_synced_again())
            wrong, struck = wrong + (not is_right), struck + bool(trial.call())
            if not is_right:
                print(f"{trial.name}, at {trial.call()}: got {got}, expected {expected}".replace("\\x00" * 16, "."))
                print(*trial.calls(), sep="\n")
    print(f"{kind.__name__}, {way}: {wrong} of {struck} were wrong")
    assert struck
    return wrong


def sweep(few, roots, blow, strike=lambda: None, **options):
    """The `roots` are two folders for the files, and one that outlasts the blow. Counts the wrong outcomes.

    The `blow` is the tracer's. If that is to hold, `strike` is called whenever some are held."""
    kinds = {kind.__name__: kind for kind in file_changes.ALL}
    words = [] if "--all" in sys.argv else [it for it in sys.argv if it in (*kinds, *_WAYS)] or few.split()
    return sum(
        _sweep_one(kinds[name], way, strike, blow, roots, {"num_cpus": 0} | options)
        for way in [it for it in _WAYS if it in words] or _WAYS
        for name in [it for it in kinds if it in words] or kinds
    )
