"""Stops each kind of change to files at each of its system calls in turn, in a task of its own.

The program then strikes once, and every task must end as the same code does in plain Python. Workers import this too.
"""

import contextlib
import os
import posix
import shutil
import signal
import sqlite3
import sys
import time
from pathlib import Path

import upwell

_CHANGES = "mkdir rmdir unlink remove rename replace symlink link utime chmod write sendfile fsync setxattr commit"
_CHANGES = frozenset(_CHANGES.split())


def _fill(folder):
    os.makedirs(folder / "part")
    (folder / "part" / "shard").write_text("weights")
    (folder / "latest").symlink_to("part/shard")


def _connect(path, script, **options):
    database = sqlite3.connect(path / "rows.db", **options)
    database.executescript(f"{script}; create table rows (key primary key, n); insert into rows values ('a', 1)")
    return contextlib.closing(database)


def move_a_folder(here, there):
    _fill(here / "staged")
    yield
    yield os.path.basename(shutil.move(here / "staged", there))


def publish_a_folder(here, _):
    _fill(here / "staged")
    yield
    os.rename(here / "staged", here / "final")
    os.link(here / "final" / "part" / "shard", here / "best")
    yield shutil.rmtree(here / "final", onerror=lambda *_: 1 / 0)


def copy_a_folder(here, there):
    _fill(there / "template")
    yield
    shutil.copytree(there / "template", here / "copy", True)
    yield shutil.rmtree(there / "template")


def rotate_a_log(here, _):
    yield
    for line in "first", "second":
        with open(here / "log", "a") as log:
            print(line, file=log)
        if line == "first":
            os.replace(here / "log", here / "log.1")
    yield


def commit_a_transaction(here, _):
    with _connect(here, "create temp table seen (n)") as database:
        yield
        with database:
            database.execute("update rows set n = n + 1")
            database.execute("insert into seen select n from rows")
        yield database.execute("select * from rows, seen").fetchall()


def commit_lone_statements(here, _):
    with _connect(here, "pragma journal_mode = wal; pragma synchronous = normal", isolation_level=None) as database:
        yield
        database.execute("with one (n) as (select 1) update rows set n = n + (select n from one)")
        upsert = "insert into rows values ('a', 0) on conflict do update set n = n + 1 returning n"
        returned = database.execute(upsert).fetchall()
        database.execute("create table more (n)")
        yield returned, database.execute("select * from rows").fetchall()


KINDS = move_a_folder, publish_a_folder, copy_a_folder, rotate_a_log, commit_a_transaction, commit_lone_statements


def _contents_of(path):
    if path.is_symlink():
        return "link", os.readlink(path)
    if path.is_dir():
        return {it.name: _contents_of(it) for it in path.iterdir() if not it.name.startswith(("rows.db", ".upwell"))}
    return path.read_text()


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
    return (value, *map(_contents_of, folders)), count


def sweep(roots, strike, **options):
    """The `roots` are two folders for the tasks' files, and one that outlasts the blow. Counts the wrong tasks."""
    perform, tasks, wrong = upwell.remote(_perform).options(num_cpus=0, **options), {}, 0
    for kind in KINDS:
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
