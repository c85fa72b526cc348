"""Threads and coroutines have output snapshots only from an event that their turns do not hold, until their next
image."""

import asyncio
import contextlib
import hashlib
import random
import re
import threading
import time
import weakref

import psutil
import pytest

import upwell
from support import until
from upwell import get, remote
from upwell._core.process import attached

KILLS = 6


@pytest.fixture
def trace(own_cluster, tmp_path, monkeypatch):
    """Gives the lines in which workers have said that their output snapshots begin or end."""
    (folder := tmp_path / "trace").mkdir()
    monkeypatch.setenv("UPWELL_TRACE_NOISE", str(folder))
    own_cluster.up(3, 2)
    upwell.init(own_cluster.address, namespace="escapes")
    return lambda: [
        it for file in folder.iterdir() for it in file.read_text().splitlines() if it.startswith("Output snapshots")
    ]


class Chain:
    """Each row has its place, the last value and the next. Timing, the order of calls and addresses go into that."""

    count, value, ticks, address_at = 0, "", 0, None

    def link(self, what):
        self.count, before = self.count + 1, self.value
        address = id(object()) if self.count == self.address_at else 0
        parts = before, what, self.ticks, time.time_ns(), random.random(), address
        self.value = hashlib.sha1(repr(parts).encode()).hexdigest()[:12]
        return self.count, before, self.value

    def escape_soon(self):
        self.address_at = self.count + 3

    def tick(self):
        while not time.sleep(0.003):
            self.ticks += 1


def assert_whole(rows):
    rows = sorted(rows)
    assert [place for place, _, _ in rows] == list(range(1, len(rows) + 1))
    assert [before for _, before, _ in rows[1:]] == [after for _, _, after in rows[:-1]]


@remote(num_cpus=0)
class Batcher(Chain):
    def __init__(self):
        self.queue, self.tasks = asyncio.Queue(), None

    async def tick(self):
        while not await asyncio.sleep(0.003):
            self.ticks += 1

    async def serve(self):
        while True:
            batch = [await self.queue.get()]
            await asyncio.sleep(0.001)
            batch += [self.queue.get_nowait() for _ in range(self.queue.qsize())]
            for number, answer in batch:
                answer.set_result(self.link((number, len(batch))))

    async def call(self, number):
        self.tasks = self.tasks or [asyncio.create_task(it()) for it in (self.serve, self.tick)]
        self.queue.put_nowait((number, answer := asyncio.get_running_loop().create_future()))
        return await answer


@remote(num_cpus=0, max_concurrency=4)
class Threaded(Chain):
    def __init__(self):
        self.lock = threading.Lock()
        threading.Thread(target=self.tick, daemon=True).start()

    def call(self, number):
        time.sleep(random.random() / 1000)
        with self.lock:
            return self.link(number)


@remote(num_cpus=0)
class Async:
    async def next(self, number):
        return number + 1


def test_coroutines_need_no_output_snapshots(trace):
    actor = Async.remote()
    assert [get(actor.next.remote(it)) for it in range(100)] == list(range(1, 101))
    upwell.kill(actor, no_restart=False)
    assert get(actor.next.remote(0)) == 1
    assert trace() == []


@pytest.mark.parametrize("cls", [Batcher, Threaded])
def test_no_row_is_lost_or_repeated_in_a_storm_of_kills_as_output_snapshots_begin_and_end(trace, cls):
    def call_some():
        return [actor.call.remote(len(rows) + it) for it in range(6)]

    actor, rows = cls.remote(), []
    for kill in range(KILLS):
        if kill % 2 == 0:
            ends = trace().count("Output snapshots end")
            actor.escape_soon.remote()
            rows += get(call_some())
        while kill % 3 == 0 and trace().count("Output snapshots end") == ends:
            rows += get(call_some())
        for _ in range(random.randrange(40)):
            rows += get(call_some())
        refs = call_some()
        time.sleep(random.random() / 300)
        upwell.kill(actor, no_restart=False)
        rows += get(refs)
    assert_whole(rows + get(call_some()))


@remote(num_cpus=0)
class Book:
    def __init__(self):
        self.rows = []

    def add(self, row):
        self.rows.append(row)

    def read(self):
        return self.rows


SCRIPT = """
import os, random, sys, threading, time
import upwell

upwell.init()
book, kind, out = upwell.get_actor("book", namespace="escapes"), *sys.argv[1:]
count, value, ticks, log = 0, "", 0, lambda: None


def tick():
    global ticks
    while not time.sleep(0.003):
        ticks += 1


if kind == "thread":
    threading.Thread(target=tick, daemon=True).start()
else:
    from tensorboard.compat.proto.event_pb2 import Event
    from tensorboard.summary.writer.event_file_writer import EventFileWriter

    board = EventFileWriter(out)
    log = lambda: board.add_event(Event(step=count, file_version=value))
while count % 50 or not os.path.exists(out + "/stop"):
    count, before = count + 1, value
    value = f"{ticks} {random.random()} {id(object()) if count == 60 else 0}"
    upwell.get(book.add.remote((count, before, value)))
    log()
if kind != "thread":
    board.close()
print("last", count, value)
"""


def kill_script(cluster):
    workers = []
    for process in (it for node in cluster.nodes() for it in psutil.Process(node["pid"]).children(recursive=True)):
        with contextlib.suppress(psutil.NoSuchProcess):
            if "SubmittedScript" in " ".join(process.cmdline()):
                process.kill()
                workers.append(process)
    return workers


@pytest.mark.parametrize("kind", ["thread", "tensorboard"])
def test_nor_is_a_scripts(trace, own_cluster, tmp_path, kind):
    def await_rows(more):
        enough = len(get(book.read.remote())) + more
        until(lambda: len(get(book.read.remote())) >= enough)

    book = Book.options(name="book").remote()
    get(book.read.remote())
    (script := tmp_path / "script.py").write_text(SCRIPT)
    (out := tmp_path / "out").mkdir()
    job = own_cluster.command("submit", str(script), kind, str(out)).strip()
    for kill in range(KILLS):
        await_rows(random.randrange(20, 200))
        if kill == 2 and kind == "thread":
            until(lambda: "Output snapshots end" in trace())
        until(lambda: kill_script(own_cluster))
    await_rows(20)
    (out / "stop").touch()
    printed, rows = own_cluster.command("wait", job), get(book.read.remote())
    assert_whole(rows)
    assert f"last {rows[-1][0]} {rows[-1][2]}" in printed
    if kind == "tensorboard":
        from tensorboard.backend.event_processing.event_file_loader import LegacyEventFileLoader

        [file] = out.glob("events*")
        points = [(it.step, it.file_version) for it in LegacyEventFileLoader(str(file)).Load() if it.step]
        assert points == [(place, value) for place, _, value in rows]


class Garbage:
    def __init__(self):
        self.cycle = self


@remote(num_cpus=0)
class Litterer:
    def __init__(self):
        self.ended, self.kept = 0, weakref.WeakValueDictionary()

    async def items(self):
        try:
            while True:
                yield
        finally:
            self.ended += 1

    async def abandon_generator(self):
        cycle = Garbage()
        cycle.items, cycle.weight = self.items(), [[] for _ in range(20)]
        await cycle.items.__anext__()
        await asyncio.sleep(0)
        return self.ended

    async def abandon_value(self):
        self.ended += 1
        self.kept[self.ended] = cycle = Garbage()
        cycle.weight = [[] for _ in range(20)]
        return self.ended - len(self.kept)


@pytest.mark.parametrize("method", ["abandon_generator", "abandon_value"])
def test_what_the_collector_has_shown_stays_so(trace, method):
    actor, shown = Litterer.remote(), []
    for _ in range(3):
        shown += [get(getattr(actor, method).remote()) for _ in range(150)]
        upwell.kill(actor, no_restart=False)
    shown.append(get(getattr(actor, method).remote()))
    assert shown == sorted(shown)
    assert shown[-1] > 0
    assert any("the collector" in it for it in trace())


class Traveller:
    def __getstate__(self):
        return True

    def __setstate__(self, _state):
        self.thread = threading.current_thread().name


@remote(num_cpus=0)
class Awaiter:
    async def is_unpickled_on_loop(self, refs):
        return (await refs[0]).thread == threading.current_thread().name

    async def poll_for_ever(self):
        while not await asyncio.sleep(0):
            sum(range(100_000))


def test_an_awaited_value_is_unpickled_in_a_turn(on_cluster):
    assert get(Awaiter.remote().is_unpickled_on_loop.remote([upwell.put(Traveller())]))


def test_an_actor_that_is_never_at_rest_comes_to_have_output_snapshots(trace):
    actor = Awaiter.remote()
    actor.poll_for_ever.remote()
    until(lambda: any("never at rest" in it for it in trace()))


@remote(num_cpus=0)
class Noisy:
    async def next(self):
        return id(object())


def test_its_driver_is_told_why_an_actor_spends_its_time_on_snapshots(trace, own_cluster):
    def told():
        get([actor.next.remote() for _ in range(3)])
        return [text for _, text in session.list_warnings(session.caller_id)]

    actor, session = Noisy.remote(), attached().session
    while not (warnings := told()):
        pass
    assert len(warnings) == 1
    assert re.match(r"The actor Noisy spends \d+% of its time on snapshots, since it does what cannot be", warnings[0])
    assert re.search(r"Time in snapshots\n  \d+% The actor Noisy", own_cluster.command("top", "--once"))


ODD_SCRIPT = """
import os, sys, tempfile
import upwell

upwell.init()
book, count = upwell.get_actor("book", namespace="escapes"), 0
with tempfile.TemporaryDirectory() as scratch:
    with open(scratch + "/seed", "w") as file:
        file.write("seed")
    value = str(id(object()))
    while count % 50 or not os.path.exists(sys.argv[1]):
        count, before = count + 1, value
        value = str(hash((before, open(scratch + "/seed").read())))
        upwell.get(book.add.remote((count, before, value)))
"""


def test_one_unrecorded_operation_gives_a_script_output_snapshots_only_until_a_savepoint(trace, own_cluster, tmp_path):
    book = Book.options(name="book").remote()
    get(book.read.remote())
    (script := tmp_path / "script.py").write_text(ODD_SCRIPT)
    job = own_cluster.command("submit", str(script), str(stop := tmp_path / "stop")).strip()
    until(lambda: "Output snapshots end" in trace())
    enough = len(get(book.read.remote())) + 100
    until(lambda: len(get(book.read.remote())) > enough)
    until(lambda: kill_script(own_cluster))
    stop.touch()
    own_cluster.command("wait", job)
    assert_whole(get(book.read.remote()))
