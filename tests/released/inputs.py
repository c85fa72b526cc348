"""Actors and tasks that have read inputs of many kinds. `begin` runs before an upgrade, and `check` after it."""

import asyncio
import ctypes
import datetime
import os
import pickle
import random
import secrets
import socket
import sqlite3
import subprocess
import sys
import tempfile
import threading
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

import upwell

verb, address, folder = sys.argv[1], sys.argv[2], Path(sys.argv[3])


def read_inputs(name):
    with open(folder / f"{name}.log", "a") as log:
        log.write("once\n")
    with tempfile.TemporaryDirectory() as scratch:
        Path(scratch, "note").write_text("scratch")
        note = Path(scratch, "note").read_text()
    database = sqlite3.connect(folder / f"{name}.db")
    with database:
        database.execute("create table if not exists rows (number)")
        database.execute("insert into rows values (1)")
    rows = database.execute("select count(*) from rows").fetchall()
    database.close()
    with ThreadPoolExecutor(2) as pool:
        threads = list(pool.map(lambda _: os.urandom(4), range(3)))
    clocks = time.time(), time.monotonic(), time.perf_counter(), datetime.datetime.now()
    draws = random.random(), secrets.token_hex(), uuid.uuid4(), np.random.default_rng().random(), np.random.rand()
    files = (folder / "changing").read_text(), sorted(os.listdir(folder / "listed")), (folder / "upgraded").exists()
    command = subprocess.check_output(["date", "+%N"])
    return clocks, draws, files, note, rows, threads, command, os.getpid(), socket.gethostname()


class Reader:
    def __init__(self, name):
        self.name, self.seen = name, []

    def look(self):
        self.seen.append(read_inputs(self.name))

    def read(self):
        return self.seen


class AsyncReader(Reader):
    async def look(self):
        await asyncio.sleep(0.01)
        self.seen.append((time.time(), random.random(), (folder / "changing").read_text()))


class Ticker(Reader):
    def look(self):
        self.thread = threading.Thread(target=lambda: self.seen.append((time.time(), os.urandom(4))))
        self.thread.start()
        self.thread.join()


class Notes(Reader):
    def add(self, note):
        self.seen.append(note)


def stay_until_upgraded(name):
    """From 0.3.0 on, a task's snapshot that may hold a secret does not outlast a stop of all nodes (R540)."""
    with upwell.unrecorded(**({} if upwell.__version__.startswith(("0.1.", "0.2.")) else {"saves": True})):
        with open(folder / f"{name}.began", "a") as began:
            began.write(".")
        while not (folder / "upgraded").exists():
            time.sleep(0.02)


@upwell.remote(num_cpus=0)
def replayed(notes):
    upwell.get(notes.add.remote(seen := read_inputs("replayed")))
    stay_until_upgraded("replayed")
    return seen


@upwell.remote(num_cpus=0)
def saved(notes):
    """It has a savepoint ahead of its call, since nothing could replay what it has drawn."""
    ctypes.CDLL(None).getrandom(buffer := ctypes.create_string_buffer(8), 8, 0)
    upwell.get(notes.add.remote(buffer.raw))
    stay_until_upgraded("saved")
    return upwell.get(upwell.remote(lambda drawn: drawn).remote(buffer.raw))


@upwell.remote(num_cpus=0)
def streaming(_notes):
    yield time.time()
    stay_until_upgraded("streaming")
    yield "last"


ACTORS = {
    "auto": (Reader, {}),
    "pickle": (Reader, {"checkpoint": "every_call"}),
    "snapshot": (Reader, {"checkpoint": "snapshot"}),
    "threads": (Reader, {"max_concurrency": 2}),
    "async": (AsyncReader, {}),
    "ticker": (Ticker, {}),
}
TASKS = {"replayed": replayed, "saved": saved}


def detached(name, cls, **options):
    return upwell.remote(cls).options(name=name, lifetime="detached", num_cpus=0, **options).remote(name)


def read(name):
    return upwell.get(upwell.get_actor(name).read.remote())


def begin():
    (folder / "changing").write_text("before")
    (folder / "listed").mkdir()
    for name, (cls, options) in ACTORS.items():
        upwell.get(detached(name, cls, **options).look.remote())
    refs = {name: task.remote(detached(name, Notes)) for name, task in TASKS.items()}
    first = upwell.get(next(stream := streaming.remote(None)))
    upwell.get(detached("holder", Notes).add.remote((refs, stream.completed(), first)))
    while not all((folder / f"{name}.began").exists() for name in [*TASKS, "streaming"]):
        time.sleep(0.02)
    (folder / "expected").write_bytes(pickle.dumps({name: read(name) for name in [*ACTORS, *TASKS]}))
    (folder / "changing").write_text("after")
    (folder / "listed/new").touch()


def check():
    expected = pickle.loads((folder / "expected").read_bytes())
    [(refs, completed, _)] = read("holder")
    upwell.get(completed)
    for name, ref in refs.items():
        assert [upwell.get(ref)] == expected[name] == read(name), name
    for name in ACTORS:
        assert read(name) == expected[name], name
        upwell.get(upwell.get_actor(name).look.remote())
        assert len(read(name)) == 2, name
    lines = {log.stem: log.read_text().count("once") for log in folder.glob("*.log")}
    assert lines == {"replayed": 1, "auto": 2, "pickle": 2, "snapshot": 2, "threads": 2}, lines
    assert [read(name)[1][4] for name in ("auto", "pickle", "snapshot")] == [[(2,)]] * 3


upwell.init(address, namespace="inputs")
{"begin": begin, "check": check}[verb]()
