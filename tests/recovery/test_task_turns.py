"""A task that keeps making calls beside its threads needs no output snapshots, and its races are replayed as they first
went."""

import _thread
import contextlib
import hashlib
import os
import queue
import random
import threading
import time
from concurrent import futures

import numpy as np
import psutil
import pytest

import upwell
from recovery.test_escapes import assert_whole, trace  # noqa: F401
from support import here, on_node, until
from upwell import get, remote

KILLS = 3
THREADS = 4


@remote(num_cpus=0)
def echo(value):
    return value


class Race:
    """Its threads add links in whatever order they come, and each has a count that a ticker raises with no lock."""

    def __init__(self, book):
        self.book, self.count, self.value, self.ticks, self.order = book, 0, "", 0, None
        self.lock = threading.Lock()

    def link(self, what):
        with self.lock:
            self.count, before = self.count + 1, self.value
            order, self.order = self.order, self.order if self.is_over else None
            address = id(object()) if order == "escape" else 0
            parts = before, what, self.ticks, time.time_ns(), random.random(), address
            self.value = hashlib.sha1(repr(parts).encode()).hexdigest()[:12]
            row = self.count, before, self.value
        if order == "spin":  # Only a thread that does not wait for this one's turn to end could end this.
            ticks = self.ticks
            while self.ticks == ticks:
                pass
        self.order = get(self.book.add.remote(row)) or self.order

    @property
    def is_over(self):
        return self.order == "stop"


def by_queue(race):
    def read(name):
        while not race.is_over:
            with contextlib.suppress(queue.Empty):
                race.link((name, get(refs.get(timeout=0.002))[0], refs.qsize()))

    refs = queue.Queue(8)
    readers = [threading.Thread(target=read, args=(it,), daemon=True) for it in range(THREADS)]
    for reader in readers:
        reader.start()
    while not race.is_over:
        with contextlib.suppress(queue.Full):
            refs.put(echo.remote(np.full(20_000 if race.count % 8 == 0 else 1, race.ticks)), timeout=0.01)
    for reader in readers:
        reader.join()


def by_pool(race):
    def call(name):
        while not race.is_over:
            if is_mine := lock.acquire(timeout=0.001):
                get(echo.remote(name))
                lock.release()
            race.link((name, is_mine))

    lock = threading.RLock()
    with futures.ThreadPoolExecutor(THREADS) as pool:
        list(pool.map(call, range(THREADS)))


def by_brief_threads(race):
    def call(name):
        race.link(get(echo.remote(name)))
        return name

    while not race.is_over:
        (lone := threading.Thread(target=call, args=("lone",))).start()
        with futures.ThreadPoolExecutor(THREADS) as pool:
            calls = [pool.submit(call, it) for it in range(2 * THREADS)]
            race.link([it.result() for it in futures.as_completed(calls, timeout=600)])
        race.link(lone.is_alive())
        lone.join()


def beside_a_bare_thread(race):
    """That takes no turns, though it is nearly always asleep."""

    def tick():
        while not race.is_over:
            time.sleep(0.05)
            race.ticks += 1000

    _thread.start_new_thread(tick, ())
    by_pool(race)


@remote(num_cpus=0)
def run_race(style, book):
    def tick():
        while not is_done.wait(0.002):
            time.sleep(0.001)
            race.ticks += 1

    race, is_done = Race(book), threading.Event()
    (ticker := threading.Thread(target=tick)).start()
    style(race)
    is_done.set()
    ticker.join()
    return race.count, race.value


@remote(num_cpus=0)
class Referee:
    def __init__(self):
        self.rows, self.order = [], None

    def add(self, row):
        self.rows.append(row)
        order, self.order = self.order, self.order if self.order == "stop" else None
        return order

    def give(self, order):
        self.order = order

    def count(self):
        return len(self.rows)

    def read(self):
        return self.rows


def kill_racer(cluster):
    def workers():
        for process in (it for node in cluster.nodes() for it in psutil.Process(node["pid"]).children(recursive=True)):
            with contextlib.suppress(psutil.NoSuchProcess):
                if "run_race" in " ".join(process.cmdline()):
                    process.kill()
                    yield process

    until(lambda: list(workers()))


@pytest.mark.parametrize("style", [by_queue, by_pool, by_brief_threads])
def test_no_row_is_lost_or_repeated_through_kills_without_output_snapshots(trace, own_cluster, style):  # noqa: F811
    def await_rows(more):
        enough = get(referee.count.remote()) + more
        until(lambda: get(referee.count.remote()) >= enough or upwell.wait([done], timeout=0)[0])

    def await_end_of_output_snapshots(earlier):
        until(lambda: trace().count("Output snapshots end") > earlier or upwell.wait([done], timeout=0)[0])

    referee = Referee.remote()
    done = run_race.options(max_retries=-1).remote(style, referee)
    await_end_of_output_snapshots(0)
    for order in None, "escape", "spin":
        if order:
            ends = trace().count("Output snapshots end")
            referee.give.remote(order)
            await_rows(20)
            kill_racer(own_cluster)
            await_end_of_output_snapshots(ends)
        for _ in range(KILLS):
            await_rows(random.randrange(50, 300))
            kill_racer(own_cluster)
    referee.give.remote("stop")
    last, rows = get(done), get(referee.read.remote())
    assert_whole(rows)
    assert max(rows)[::2] == last


def test_a_thread_that_takes_no_turns_keeps_the_output_snapshots(trace, own_cluster):  # noqa: F811
    referee = Referee.remote()
    done = run_race.options(max_retries=-1).remote(beside_a_bare_thread, referee)
    until(lambda: get(referee.count.remote()) >= 400)
    kill_racer(own_cluster)
    referee.give.remote("stop")
    get(done)
    assert_whole(get(referee.read.remote()))
    assert "Output snapshots end" not in trace()


@pytest.fixture
def heirloom(tmp_path, monkeypatch):
    (tmp_path / "heirloom.py").write_text("numbers = []")
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)


@remote(num_cpus=1, max_retries=-1)
def run_race_with_inheritance(book):
    """The first leaves a number in its worker's module."""
    import heirloom

    if book is None:
        return heirloom.numbers.append(random.random())
    race = Race(book)
    while not race.is_over:
        race.link(heirloom.numbers)
    return len(heirloom.numbers)


def test_what_a_task_has_inherited_needs_output_snapshots_only_until_a_savepoint(heirloom, trace, own_cluster):  # noqa: F811
    task = run_race_with_inheritance.options(**on_node(here(), soft=True))
    for earlier in range(2):
        referee = Referee.remote()
        get([task.remote(None) for _ in range(50)])
        done = task.remote(referee)
        until(lambda: trace().count("Output snapshots end") > earlier)  # noqa: B023
        enough = get(referee.count.remote()) + 100
        until(lambda: get(referee.count.remote()) > enough)  # noqa: B023
        if earlier:
            kill_racer(own_cluster)
        referee.give.remote("stop")
        assert get(done) > 0
        assert_whole(get(referee.read.remote()))


@remote(num_cpus=0)
def nap():
    time.sleep(1)


@remote(num_cpus=0)
def produce_beside_a_slow_reader(referee):
    def read():
        while not race.is_over:
            get(nap.remote())

    race = Race(referee)
    (reader := threading.Thread(target=read)).start()
    while not race.is_over:
        race.link(None)
    reader.join()


def test_a_reader_of_slow_tasks_does_not_keep_the_output_snapshots(trace):  # noqa: F811
    done = produce_beside_a_slow_reader.remote(referee := Referee.remote())
    until(lambda: "Output snapshots end" in trace())
    referee.give.remote("stop")
    get(done)
