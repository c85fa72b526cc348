"""Stops each kind of change to files at each of its system calls in turn, in a task of its own.

The program then strikes once, and every task must end as the same code does in plain Python. Workers import this too.
"""

import contextlib
import os
import posix
import signal
import sys
import time
from pathlib import Path

import upwell
from tools.file_changes import COMMON, contents_of

_CHANGES = "mkdir rmdir unlink remove rename replace symlink link utime chmod write sendfile fsync setxattr commit"
_CHANGES = frozenset(_CHANGES.split())


def _perform(kind, roots, name, stop=None):
    """Returns its outcome, and how many system calls it has made. The first attempt stops at the one given."""
    count, stopped = 0, f"{roots[2]}/{name}"

    def watch(_frame, event, function):
        nonlocal count
        if event == "c_call" and function.__name__ in _CHANGES and (count := count + 1) == stop:
            with upwell._core.recording._Unrecorded(), contextlib.suppress(FileExistsError):
                posix.mkdir(stopped)
                posix.kill(posix.getpid(), signal.SIGSTOP)

    folders = [Path(root, f"{name}.{number}") for number, root in enumerate(roots[:2])]
    for folder in folders:
        folder.mkdir()
    next(steps := kind(*folders))
    sys.setprofile(watch)
    value = next(steps)
    sys.setprofile(None)
    steps.close()
    return (value, *map(contents_of, folders)), count


def sweep(roots, strike, **options):
    """The `roots` are two folders for the tasks' files, and one that outlasts the blow. Counts the wrong tasks."""
    perform, tasks, wrong = upwell.remote(_perform).options(num_cpus=0, **options), {}, 0
    for kind in COMMON:
        expected, _ = _perform(kind, [roots[2]] * 3, f"plain_{kind.__name__}")
        _, count = upwell.get(perform.remote(kind, roots, kind.__name__), timeout=60)
        for stop in range(1, count + 1):
            name = f"{kind.__name__}-{stop}"
            tasks[name] = perform.remote(kind, roots, name, stop), expected
    deadline = time.monotonic() + 100
    while not all(
        os.path.exists(f"{roots[2]}/{name}") or upwell.wait([tasks[name][0]], timeout=0)[0] for name in tasks
    ):
        assert time.monotonic() < deadline, "some never came to their stops"
        time.sleep(0.1)
    strike()
    for name, (task, expected) in tasks.items():
        try:
            got, _ = upwell.get(task, timeout=100)
        except upwell.exceptions.RayTaskError as error:
            got = str(error)[-500:]
        if got != expected:
            wrong += 1
            print(f"{name}: got {got}, expected {expected}")
    print(
        f"{wrong} of {len(tasks)} were wrong, and {sum(os.path.exists(f'{roots[2]}/{it}') for it in tasks)} had stopped"
    )
    return wrong
