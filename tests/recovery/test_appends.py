"""An append to a file that its worker keeps open waits for nothing, and yet nobody finds it missing, early or twice."""

import ctypes
import functools
import logging
import os
import queue
import signal
import threading
import time

import psutil
import pytest

import upwell
from support import here, on_node, until

WARM_LINES, LINES, SIGNAL_THREADS = 3, 100, 10


@functools.cache
def by_descriptor(path):
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND | os.O_CREAT)
    return lambda line: os.write(descriptor, f"{line}\n".encode())


@functools.cache
def by_object(path):
    return functools.partial(print, file=open(path, "a", buffering=1))


def by_logger(path):
    if not (logger := logging.getLogger(str(path))).handlers:
        logger.addHandler(logging.FileHandler(path))
        logger.propagate = False
    return logger.warning


@functools.cache
def by_stray_thread(path):
    """Once the task that started it has ended, the thread has no input log."""
    lines, done, append = queue.SimpleQueue(), queue.SimpleQueue(), by_descriptor(path)
    threading.Thread(target=lambda: [done.put(append(line)) for line in iter(lines.get, None)], daemon=True).start()
    return lambda line: (lines.put(line), done.get())


WAYS = {way.__name__: way for way in (by_descriptor, by_object, by_logger, by_stray_thread)}
RECORDED_WAYS = list(WAYS)[:-1]


def append(way, path, line):
    WAYS[way](path)(line)
    return line


def size_of(path):
    return os.stat(path).st_size


def native_size_of(path):
    ctypes.CDLL(None).stat(bytes(path), status := (ctypes.c_long * 18)())
    return status[6]


@upwell.remote(num_cpus=0)
class Runner:
    def run(self, function, *arguments):
        return function(*arguments)


@upwell.remote(num_cpus=0)
def run(function, *arguments):
    return function(*arguments)


def lines_of(path):
    return path.read_text().split()


def other_node(cluster):
    """One that is neither the driver's nor the leader, with the processes that have its copies."""
    status = cluster.settled_status()
    home = next(it["id"] for it in status["nodes"] if it["id"] != here() and "leader" not in it["roles"])
    holders = next(it["backups"] for it in status["shards"] if it["home"] == home)
    return home, [psutil.Process(it["pid"]) for it in status["nodes"] if it["id"] in holders]


@upwell.remote(num_cpus=0)
def log_with_actor(way, folder):
    def step(number):
        append(way, folder / "task", number)
        upwell.get(actor.run.remote(append, way, folder / "actor", number))

    def add_threads():
        """The gate holds whatever else could show how far the task has come."""
        for _ in range(SIGNAL_THREADS):
            threading.Thread(target=time.sleep, args=(600,), daemon=True).start()

    actor = Runner.options(**on_node(here())).remote()
    for number in range(WARM_LINES):
        step(number)
    (folder / "pid").write_text(str(os.getpid()))
    add_threads()
    until((folder / "go").exists)
    for number in range(WARM_LINES, LINES):
        step(number)
    add_threads()
    until((folder / "end").exists)


@pytest.mark.parametrize("way", RECORDED_WAYS)
def test_a_task_and_its_actor_go_on_from_appends_that_are_neither_saved_nor_shown(idle_testbed, tmp_path, way):
    idle_testbed.start(nodes=4, runtime_env={"env_vars": {"UPWELL_SNAPSHOT_INTERVAL_S": "off"}})
    home, copies = other_node(idle_testbed.cluster)
    result, logs = (
        log_with_actor.options(**on_node(home)).remote(way, tmp_path),
        [tmp_path / "task", tmp_path / "actor"],
    )
    worker = psutil.Process(int(until(lambda: (tmp_path / "pid").exists() and (tmp_path / "pid").read_text())))
    until(lambda: worker.num_threads() > SIGNAL_THREADS)
    try:
        for copy in copies:
            copy.suspend()
        until(lambda: all(copy.status() == psutil.STATUS_STOPPED for copy in copies))
        (tmp_path / "go").touch()
        until(lambda: worker.num_threads() > 2 * SIGNAL_THREADS)
        early = [len(lines_of(it)) for it in logs]
    finally:
        for copy in copies:
            copy.resume()
    (tmp_path / "end").touch()
    upwell.get(result)
    assert early == [WARM_LINES] * 2
    assert [lines_of(it) for it in logs] == [[str(it) for it in range(LINES)]] * 2


@upwell.remote(num_cpus=0)
def sizes_seen(way, path, is_callee_the_writer):
    """Each step's line has five bytes."""
    beside, sizes = on_node(here()), []
    calls = [Runner.options(**beside).remote().run.remote, run.options(**beside).remote]
    for number in range(LINES):
        call, look = calls[number // 2 % 2], (size_of, native_size_of)[number % 2]
        if is_callee_the_writer:
            upwell.get(call(append, way, path, 1000 + number))
            sizes.append(look(path))
        else:
            append(way, path, 1000 + number)
            sizes.append(upwell.get(call(look, path)))
    return sizes


@pytest.fixture(params=["embedded", "cluster"])
def _connected(request):
    if request.param == "cluster":
        (cluster := request.getfixturevalue("own_cluster")).up(3, 2)
    with upwell.init(cluster.address) if request.param == "cluster" else upwell.init(num_cpus=2):
        yield


@pytest.mark.parametrize("way", WAYS)
def test_whoever_learns_of_later_work_finds_the_line(_connected, tmp_path, way):
    for is_callee_the_writer in False, True:
        path = tmp_path / f"{is_callee_the_writer}.log"
        assert upwell.get(sizes_seen.remote(way, path, is_callee_the_writer)) == [5 * (1 + it) for it in range(LINES)]
    for number in range(LINES):
        upwell.get(run.remote(append, way, path := tmp_path / "driver.log", number))
        assert len(lines_of(path)) == 1 + number


@upwell.remote(num_cpus=0, max_retries=-1)
def log_everywhere(way, folder, node, count):
    beside = on_node(node, soft=True)
    actor = Runner.options(**beside).remote()
    for number in range(count):
        append(way, folder / "log", f"own-{number}")
        called = actor.run.remote(append, way, folder / "log", f"actor-{number}")
        child = run.options(max_retries=-1, **beside).remote(append, way, folder / "log", f"child-{number}")
        upwell.get([called, child])
        time.sleep(0.002)


@pytest.mark.parametrize("way", RECORDED_WAYS)
def test_each_line_is_there_once_and_in_order_through_the_deaths_of_workers_and_of_their_node(
    own_cluster, tmp_path, way
):
    own_cluster.up(4, 2)
    upwell.init(own_cluster.address)
    (path := tmp_path / "log").touch()
    home, count = other_node(own_cluster)[0], 200
    node = psutil.Process(own_cluster.node(home)["pid"])
    result = log_everywhere.options(**on_node(home, soft=True)).remote(way, tmp_path, home, count)
    for passed in 60, 200:
        until(lambda: len(lines_of(path)) > passed)  # noqa: B023
        for worker in node.children(recursive=True):
            if any(it.path == str(path) for it in worker.open_files()):
                worker.send_signal(signal.SIGKILL)
    until(lambda: len(lines_of(path)) > 350)
    node.kill()
    upwell.get(result)
    lines = lines_of(path)
    for writer in "own", "actor", "child":
        assert [it for it in lines if it.startswith(writer)] == [f"{writer}-{it}" for it in range(count)]


@upwell.remote
def positions(path):
    def step():
        file.write("line\n")
        other.write("other\n")
        other.flush()
        file.write("line\n")
        return file.tell()

    with open(path, "a", buffering=1) as file, open(path, "a") as other:
        return [step() for _ in range(10)]


def test_a_logs_position_counts_what_others_have_appended(on_cluster, tmp_path):
    assert upwell.get(positions.remote(tmp_path / "log")) == [16 * (1 + it) for it in range(10)]
