"""What a task or a call reads from clocks, entropy, the API and the outside world is the same in its replay."""

import asyncio
import concurrent.futures
import datetime
import http.server
import inspect
import itertools
import multiprocessing.pool
import os
import pathlib
import queue
import random
import secrets
import shutil
import socket
import sqlite3
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
import uuid

import numpy as np
import pytest

import upwell
from support import attempt, until


@upwell.remote(num_cpus=0)
class Sink:
    def __init__(self):
        self.items, self.is_open = [], False

    def add(self, item):
        self.items.append(item)
        return len(self.items)

    def read(self):
        return self.items

    def open(self):
        self.is_open = True

    def has_opened(self):
        return self.is_open


@upwell.remote
def interrupted(sink, program, *args):
    """Runs the program, and stays alive until the test has killed it."""
    result = program(sink, *args)
    while not upwell.get(sink.has_opened.remote()):
        time.sleep(0.05)
    return result


def run_through_a_death(testbed, count, program, *args, meanwhile=lambda: None, **options):
    """Returns what the program returned the second time, and all that it sent. It is killed after `count` items."""
    sink = Sink.remote()
    ref = interrupted.options(**options).remote(sink, program, *args)
    until(lambda: len(upwell.get(sink.read.remote())) >= count)
    meanwhile()
    testbed.kill_node_of("interrupted")
    sink.open.remote()
    return upwell.get(ref), upwell.get(sink.read.remote())


def spin(seconds):
    end, rounds = time.perf_counter() + seconds, 0
    while time.perf_counter() < end:
        rounds += 1
    return rounds


def read_everything():
    import gymnasium
    import torch

    clocks = time.time(), time.time_ns(), time.monotonic(), time.perf_counter_ns(), time.clock_gettime(0), spin(0.02)
    dates = time.strftime("%X"), tuple(time.gmtime()), time.ctime(), datetime.datetime.now(), datetime.date.today()
    entropy = os.urandom(8), uuid.uuid4(), uuid.uuid1(), secrets.token_hex(), random.Random().random()
    drawn = random.random(), random.gauss(0, 1), np.random.mtrand._rand.rand(), np.random.randn(), torch.rand(1).item()
    made = np.random.default_rng().random(), gymnasium.make("CartPole-v1").reset()[0].tolist()
    with tempfile.TemporaryDirectory() as folder, tempfile.NamedTemporaryFile() as file:
        names = folder, file.name
    return clocks, dates, entropy, drawn, made, names, upwell.cluster_resources(), upwell.nodes()


def test_a_task_reads_the_same_clocks_entropy_and_cluster_again(testbed):
    def program(sink):
        readings = [read_everything() for _ in range(2)]
        upwell.get([sink.add.remote(each) for each in readings])
        return readings

    returned, sent = run_through_a_death(testbed, 2, program)
    assert returned == sent
    assert all(first != second for first, second in zip(sent[0][3], sent[1][3], strict=True))


@upwell.remote
class Diary:
    """Its replies show nothing, so only its state can tell."""

    def __init__(self):
        self.entries = [read_everything()]

    def write(self):
        self.entries.append(read_everything())

    def copy_to(self, sink):
        upwell.get(sink.add.remote(self.entries))


def test_an_actor_that_read_them_in_silence_comes_back_the_same(testbed):
    diary, sink = Diary.remote(), Sink.remote()
    upwell.get([diary.write.remote(), diary.write.remote(), diary.copy_to.remote(sink)])
    testbed.kill_node_of("Diary")
    upwell.get(diary.copy_to.remote(sink))
    before, after = upwell.get(sink.read.remote())
    assert before == after


def test_a_replay_sleeps_again_and_its_clock_goes_on(testbed):
    def program(sink):
        with upwell.unrecorded():
            really_began = time.time()
        began = time.monotonic()
        time.sleep(0.2)
        with upwell.unrecorded():
            really_slept = time.time() - really_began
        upwell.get(sink.add.remote(time.monotonic() - began))
        return really_slept, time.monotonic() - began

    (really_slept, later), (slept,) = run_through_a_death(testbed, 1, program)
    assert 0.2 <= slept <= later and really_slept >= 0.2


def test_tasks_that_share_a_process_or_fork_have_streams_of_their_own(testbed):
    @upwell.remote
    def draw():
        reader, writer = os.pipe()
        random.random(), np.random.rand()
        if not os.fork():
            os.write(writer, repr([random.random(), np.random.rand()]).encode())
            os._exit(0)
        return [random.random(), np.random.rand(), *eval(os.read(reader, 100))]

    @upwell.remote
    def seeded(depth):
        random.seed(1), np.random.seed(1)
        first = random.random(), np.random.rand()
        below = upwell.get(seeded.remote(depth - 1)) if depth else []
        return [(*first, random.random(), np.random.rand()), *below]

    numbers = np.ravel(upwell.get([draw.remote() for _ in range(20)]))
    assert len(set(numbers)) == len(numbers)
    python, numpy = random.Random(1), np.random.RandomState(1)
    assert upwell.get(seeded.remote(8)) == [(python.random(), numpy.rand(), python.random(), numpy.rand())] * 9


def test_code_that_crashes_on_a_draw_gets_past_it(testbed):
    fatal = pathlib.Path(testbed.cluster.directory, "fatal")

    def crash_on_the_first_draw(name):
        draw = repr(random.random())
        with upwell.unrecorded():
            if not (path := fatal.with_suffix(name)).exists():
                path.write_text(draw)
            if path.read_text() == draw:
                os._exit(1)

    @upwell.remote(max_retries=1)
    def task(sink):
        upwell.get(sink.add.remote(random.random()))
        crash_on_the_first_draw(".task")

    @upwell.remote(max_task_retries=1, max_restarts=1)
    class Actor:
        def draw(self):
            return random.random()

        def risk(self):
            crash_on_the_first_draw(".actor")

    sink, actor = Sink.remote(), Actor.remote()
    upwell.get([task.remote(sink), actor.draw.remote(), actor.risk.remote()])
    assert len(upwell.get(sink.read.remote())) == 1
    (warning,) = testbed.warnings()
    assert warning.startswith("risk") and "reads its inputs afresh" in warning


@pytest.mark.parametrize("max_retries", [2, 3, -1])
def test_a_task_that_always_crashes_of_an_input_that_it_has_logged_is_given_others(testbed, max_retries):
    fatal = pathlib.Path(testbed.cluster.directory, "fatal")

    @upwell.remote(max_retries=max_retries)
    def task(sink):
        draw = os.urandom(8)
        upwell.get(sink.add.remote("the same every time"))
        with upwell.unrecorded():
            fatal.exists() or fatal.write_bytes(draw)
            if fatal.read_bytes() == draw:
                os._exit(1)

    sink = Sink.remote()
    upwell.get(task.remote(sink))
    assert len(upwell.get(sink.read.remote())) == 1
    (warning,) = testbed.warnings()
    assert "reads its inputs afresh" in warning


def test_a_task_keeps_its_inputs_if_it_is_killed_twice_at_one_point(testbed):
    @upwell.remote
    def task(sink, tally):
        number = attempt(tally)
        upwell.get(sink.add.remote(os.urandom(8)))
        if number <= 2:
            os._exit(1)

    sink = Sink.remote()
    upwell.get(task.remote(sink, os.path.join(testbed.cluster.directory, "tally")))
    assert len(upwell.get(sink.read.remote())) == 1


def test_a_task_keeps_its_inputs_if_it_is_killed_again_before_it_has_caught_up(testbed):
    @upwell.remote
    def task(sink, tally):
        number = attempt(tally)
        if number == 2:
            os._exit(1)
        upwell.get(sink.add.remote(os.urandom(8)))
        if number == 1:
            os._exit(1)

    sink = Sink.remote()
    upwell.get(task.remote(sink, os.path.join(testbed.cluster.directory, "tally")))
    assert len(upwell.get(sink.read.remote())) == 1


@upwell.remote(num_cpus=0)
def slow(index):
    time.sleep(0.03 * (7 * index % 5))
    return index


def from_a_pool(sink):
    def send(index):
        time.sleep(random.Random().random() / 100)
        return upwell.get(sink.add.remote((index, upwell.get(sink.add.remote("the same")), time.time())))

    with concurrent.futures.ThreadPoolExecutor(4) as pool:
        for future in concurrent.futures.as_completed({pool.submit(send, index) for index in range(20)}):
            upwell.get(sink.add.remote(future.result()))


def from_threads_with_one_queue(sink):
    work = queue.SimpleQueue()
    for index in [*range(60), None, None, None]:
        work.put(index)
    serve = lambda: [upwell.get(sink.add.remote(index)) for index in iter(work.get, None)]  # noqa: E731
    threads = [threading.Thread(target=serve) for _ in range(3)]
    for step in threading.Thread.start, threading.Thread.join:
        for thread in threads:
            step(thread)


def through_queues_both_ways(sink):
    work, results = queue.Queue(), queue.Queue(2)

    def serve():
        while (index := work.get()) is not None:
            time.sleep(random.Random().random() / 100)
            results.put(upwell.get(sink.add.remote((index, random.random(), np.random.rand()))))

    for index in [*range(30), None, None, None]:
        work.put(index)
    for _ in range(3):
        threading.Thread(target=serve).start()
    for _ in range(30):
        upwell.get(sink.add.remote(results.get()))


def from_a_thread_pool(sink):
    with multiprocessing.pool.ThreadPool(3) as pool:
        for count in pool.imap_unordered(lambda index: upwell.get(sink.add.remote((index, time.time()))), range(30)):
            upwell.get(sink.add.remote(count))


def as_futures_complete(sink):
    order, pending = [], {slow.remote(index).future() for index in range(30)}
    for future in pending:
        future.add_done_callback(lambda future: order.append(future.result()))
    while pending:
        done, pending = concurrent.futures.wait(pending, return_when="FIRST_COMPLETED")
        upwell.get([sink.add.remote(future.result()) for future in done])
    for future in concurrent.futures.as_completed([slow.remote(index).future() for index in range(30)]):
        upwell.get(sink.add.remote(future.result()))


def from_coroutines(sink):
    async def forward(index):
        await asyncio.sleep(random.Random().random() / 20)
        await sink.add.remote(await slow.remote(index))

    async def main():
        await asyncio.gather(*map(forward, range(30)))
        for result in asyncio.as_completed([slow.remote(index) for index in range(30)]):
            await sink.add.remote(await result)

    asyncio.run(main())


@pytest.mark.parametrize(
    "program",
    [
        from_a_pool,
        from_threads_with_one_queue,
        through_queues_both_ways,
        from_a_thread_pool,
        as_futures_complete,
        from_coroutines,
    ],
)
def test_calls_that_race_within_a_task_take_effect_once(testbed, program):
    _, sent = run_through_a_death(testbed, 40, program)
    assert len(sent) == 60


def be_impatient():
    """For a worker. A delay of seconds then does to its replay what one of minutes would."""
    from upwell._core import ref_futures
    from upwell._worker.replay import wakeups

    ref_futures._BLOCKED_TIMEOUT_S = ref_futures._UNBEGUN_TIMEOUT_S = wakeups._LONG_TIMEOUT_S = 0.1


def stall_in_replay(path):
    if attempt(path) > 1:
        time.sleep(2.5)


@upwell.remote(num_cpus=0)
def first_items(sink, count):
    until(lambda: len(upwell.get(sink.read.remote())) >= count)
    return upwell.get(sink.read.remote())[:count]


def test_a_replay_may_be_slow_to_come_to_the_ref_that_was_ready_first(testbed, folder):
    def program(sink):
        async def main():
            be_impatient()
            echo, whole = (first_items.remote(sink, count).as_future() for count in (1, 3))
            stall_in_replay(folder / "attempts")
            await sink.add.remote(await upwell.put("first"))
            await sink.add.remote(await echo)
            while not await sink.has_opened.remote():
                await asyncio.sleep(0.05)
            await sink.add.remote("last")
            return await whole

        return asyncio.run(main())

    returned, sent = run_through_a_death(testbed, 2, program)
    assert returned == sent == ["first", ["first"], "last"]


def test_a_replay_has_as_long_as_the_first_run_took_to_come_to_a_future(testbed):
    def program(sink):
        be_impatient()
        echo, whole = (first_items.remote(sink, count).future() for count in (1, 3))
        time.sleep(1.5)
        sink.add.remote(upwell.put("first").future().result())
        sink.add.remote(echo.result())
        until(lambda: upwell.get(sink.has_opened.remote()))
        sink.add.remote("last")
        return whole.result()

    returned, sent = run_through_a_death(testbed, 2, program)
    assert returned == sent == ["first", ["first"], "last"]


def test_a_replay_waits_for_a_ref_that_came_before_a_timer_however_slow_it_now_is(testbed, folder):
    class Slow:
        def __reduce__(self):
            return stall_in_replay, (folder / "attempts",)

    def program(sink):
        async def main():
            be_impatient()
            value, naps = upwell.put(Slow()).as_future(), 0
            while not value.done():
                naps += await asyncio.sleep(0.01, 1)
            await sink.add.remote(naps)
            return naps

        return asyncio.run(main())

    naps, sent = run_through_a_death(testbed, 1, program)
    assert sent == [naps]


def test_a_task_sees_files_commands_and_servers_as_they_were(testbed):
    folder = pathlib.Path(testbed.cluster.directory, "world")
    folder.mkdir()
    (folder / "config").write_text("old")

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            self.send_response(200)
            if self.path == "/sized":
                self.send_header("Content-Length", "8")
            self.end_headers()
            self.wfile.write(os.urandom(8))

    server = http.server.HTTPServer(("127.0.0.1", 0), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()

    def program(sink, url):
        seen = [(folder / "config").read_text(), os.listdir(folder), [path.name for path in folder.glob("*")]]
        if not os.path.exists(folder / "out"):
            os.makedirs(folder / "out")
        with open(folder / "out" / "log", "a") as log:
            print("once", file=log)
        seen.append(subprocess.check_output(["date", "+%N"]))
        for path in "/sized", "/unsized":
            seen.append(urllib.request.urlopen(url + path).read())
        upwell.get(sink.add.remote(seen))
        return seen

    url = f"http://127.0.0.1:{server.server_port}"
    returned, sent = run_through_a_death(testbed, 1, program, url, meanwhile=(folder / "config").unlink)
    server.shutdown()
    assert [returned] == sent
    assert (folder / "out" / "log").read_text() == "once\n"


@upwell.remote
class Trainer:
    def __init__(self, ballast_bytes):
        self.ballast = bytes(ballast_bytes)

    def load(self, path):
        self.steps = int(pathlib.Path(path).read_text())

    def train_and_save(self, path):
        self.steps += 1
        pathlib.Path(path).write_text(str(self.steps))
        return self.steps


@pytest.mark.parametrize("ballast_bytes", [0, 4_000_000])
def test_an_actor_does_not_load_the_file_that_it_saved_later(testbed, ballast_bytes):
    path = pathlib.Path(testbed.cluster.directory, "steps")
    path.write_text("0")
    trainer = Trainer.remote(ballast_bytes)
    trainer.load.remote(path)
    assert upwell.get([trainer.train_and_save.remote(path) for _ in range(3)]) == [1, 2, 3]
    testbed.kill_node_of("Trainer")
    assert upwell.get(trainer.train_and_save.remote(path)) == 4


@upwell.remote
class Reader:
    def __init__(self, ballast_bytes):
        self.ballast, self.total = bytes(ballast_bytes), 0

    def add_rows(self, path):
        time.sleep(0.001)
        self.total += sqlite3.connect(path).execute("select count(*) from rows").fetchone()[0]

    def read(self):
        return self.total


@pytest.mark.parametrize("ballast_bytes", [0, 40_000_000])
def test_what_an_actor_read_by_way_of_c_is_checkpointed(testbed, ballast_bytes):
    path = os.path.join(testbed.cluster.directory, "database")
    database = sqlite3.connect(path, isolation_level=None)
    database.execute("create table rows as select 1")
    reader = Reader.remote(ballast_bytes)
    upwell.get([reader.add_rows.remote(path) for _ in range(20)])
    database.execute("insert into rows values (2)")
    testbed.kill_node_of("Reader")
    assert upwell.get(reader.read.remote()) == 20


def append(path, text):
    with path.open("a") as file:
        file.write(text)


@upwell.remote
def follow(sink, path, mode):
    """Sends each line with the number of times that it has found none."""
    misses = 0
    with open(path, mode) as file:
        while len(line := file.readline()) != len("end\n"):
            if line:
                upwell.get(sink.add.remote((int(line), misses)))
            else:
                misses += 1
                time.sleep(0.01)


def start_following(testbed, mode):
    path, sink = pathlib.Path(testbed.cluster.directory, "telemetry"), Sink.remote()
    path.write_text("0\n")
    follower = follow.remote(sink, path, mode)
    for number in 1, 2:
        until(lambda number=number: len(upwell.get(sink.read.remote())) == number)
        append(path, f"{number}\n")
    until(lambda: len(upwell.get(sink.read.remote())) == 3)
    return path, sink, follower


@pytest.mark.parametrize("mode", ["r", "rb"])
def test_a_task_that_follows_a_log_reads_it_as_before_and_then_goes_on(testbed, mode):
    path, sink, follower = start_following(testbed, mode)
    testbed.kill_node_of("follow")
    append(path, "3\nend\n")
    upwell.get(follower, timeout=60)
    assert [number for number, _ in upwell.get(sink.read.remote())] == [0, 1, 2, 3]
    assert not testbed.warnings()


def test_a_followed_log_that_has_been_replaced_is_replayed_as_it_was(testbed):
    path = pathlib.Path(testbed.cluster.directory, "telemetry")
    path.write_text("0\n")

    def program(sink):
        lines = []
        with path.open() as file:
            while len(lines) < 3:
                if line := file.readline():
                    lines.append(line)
                    upwell.get(sink.add.remote(line))
                    with upwell.unrecorded():
                        append(path, f"{len(lines)}\n")
        return lines

    def replace():
        path.with_name("other").write_text("7\n")
        path.with_name("other").replace(path)

    returned, sent = run_through_a_death(testbed, 3, program, meanwhile=replace)
    assert returned == sent == ["0\n", "1\n", "2\n"]


def test_a_file_that_grew_after_it_was_read_is_replayed_as_it_was(testbed):
    path = pathlib.Path(testbed.cluster.directory, "rows")
    path.write_text("a\nb")

    def program(sink):
        with path.open() as file:
            seen = [list(file), file.read(), path.read_bytes()]
        upwell.get(sink.add.remote(seen))
        return seen

    returned, sent = run_through_a_death(testbed, 1, program, meanwhile=lambda: append(path, "c\n"))
    assert [returned] == sent == [[["a\n", "b"], "", b"a\nb"]]


@pytest.mark.parametrize("read", [pathlib.Path.read_bytes, np.fromfile, lambda path: b"".join(path.open("rb"))])
def test_a_large_file_that_has_changed_is_replayed_as_it_was(testbed, read):
    path = pathlib.Path(testbed.cluster.directory, "weights")
    path.write_bytes(bytes(3_000_000))

    def program(sink):
        upwell.get(sink.add.remote(ones := bytes(read(path)).count(b"1")))
        return ones

    assert run_through_a_death(testbed, 1, program, meanwhile=lambda: path.write_bytes(b"1" * 3_000_000)) == (0, [0])


def test_a_file_that_is_too_large_to_keep_is_named_if_it_has_changed(testbed):
    path = pathlib.Path(testbed.cluster.directory, "weights")
    with path.open("wb") as file:
        file.truncate(300_000_000)

    def program(sink):
        weights = path.read_bytes()
        upwell.get(sink.add.remote(len(weights)))

    def change():
        with path.open("r+b") as file:
            file.seek(123_456_789)
            file.write(b"1")

    unsaved = {"env_vars": {"UPWELL_SNAPSHOT_INTERVAL_S": "off"}}
    with pytest.raises(upwell.exceptions.NondeterminismError, match=f"the file {path} is not what it was"):
        run_through_a_death(testbed, 1, program, meanwhile=change, runtime_env=unsaved)
    assert str(path) in until(testbed.warnings)[0]


@upwell.remote
class Tenant:
    def __init__(self):
        self.pid, self.node = os.getpid(), upwell.get_runtime_context().get_node_id()

    def report(self, sink):
        upwell.get(sink.add.remote(f"{socket.gethostname()}:{os.getpid()} is up"))
        return {"kept": (self.pid, self.node), "asked": (os.getpid(), upwell.get_runtime_context().get_node_id())}

    def act_on_what_was_kept(self):
        os.kill(self.pid, 0)
        here = upwell.util.scheduling_strategies.NodeAffinitySchedulingStrategy(self.node, soft=False)
        where = upwell.remote(num_cpus=0, scheduling_strategy=here)(lambda: upwell.get_runtime_context().get_node_id())
        return upwell.get(where.remote())


def test_where_an_actor_ran_is_kept_and_stands_for_where_it_runs(testbed):
    tenant, sink = Tenant.remote(), Sink.remote()
    before = upwell.get(tenant.report.remote(sink))
    testbed.kill_node_of("Tenant")
    after = upwell.get(tenant.report.remote(sink))
    assert before["kept"] == before["asked"] == after["kept"] != after["asked"]
    assert upwell.get(tenant.act_on_what_was_kept.remote()) == after["asked"][1]
    assert len(upwell.get(sink.read.remote())) == 2


@pytest.mark.parametrize("asks_again", [False, True])
def test_a_number_that_equals_a_pid_by_chance_is_no_divergence_though_only_a_cold_worker_asked(testbed, asks_again):
    cache = pathlib.Path(testbed.cluster.directory, "pid")

    def program(sink):
        with upwell.unrecorded():
            is_cold = not cache.exists()
        pid = os.getpid() if is_cold else None
        with upwell.unrecorded():
            if is_cold:
                cache.write_text(str(pid))
            number = int(cache.read_text())
        upwell.get(sink.add.remote("first"))
        if asks_again:
            os.getpid()
        upwell.get([sink.add.remote(each) for each in (number - 1, number, number + 1)])

    _, sent = run_through_a_death(testbed, 4, program)
    number = int(cache.read_text())
    assert sent == ["first", number - 1, number, number + 1] and not testbed.warnings()


@upwell.remote
class Echo:
    """Its generator keeps it from being checkpointed, so it is always replayed from the start."""

    def __init__(self):
        self.obstacle = (_ for _ in ())

    def ask_pid(self, cache):
        with upwell.unrecorded():
            is_cold = not cache.exists()
        if is_cold:
            pid = os.getpid()
            with upwell.unrecorded():
                cache.write_text(str(pid))

    def echo(self, number):
        return f"drew {number}"


@pytest.mark.parametrize("max_concurrency", [1, 2])
def test_a_reply_that_holds_a_pid_by_chance_is_no_divergence_though_only_a_cold_worker_asked(testbed, max_concurrency):
    cache = pathlib.Path(testbed.cluster.directory, "pid")
    actor = Echo.options(max_concurrency=max_concurrency, checkpoint="pickle").remote()
    upwell.get(actor.ask_pid.remote(cache))
    upwell.get(actor.echo.remote(cache.read_text()))
    testbed.kill_node_of("Echo")
    assert upwell.get(actor.echo.remote(1)) == "drew 1"
    assert "checkpoint" in " ".join(testbed.warnings())


def test_a_function_that_is_decorated_as_unrecorded_can_travel_by_value(testbed):
    @upwell.unrecorded()
    def draw():
        return os.urandom(8)

    draws = pathlib.Path(testbed.cluster.directory, "draws")

    def program(sink):
        drawn = draw()
        with upwell.unrecorded(), draws.open("ab") as file:
            file.write(drawn)
        upwell.get(sink.add.remote(None))

    run_through_a_death(testbed, 1, program)
    assert draws.read_bytes()[:8] != draws.read_bytes()[8:] != b""


def test_an_unrecorded_secret_reaches_no_disk(testbed):
    def program(sink):
        recorded = os.urandom(16)
        with upwell.unrecorded():
            secret = os.urandom(16)
        upwell.get(sink.add.remote(None))
        return recorded.hex(), secret.hex()

    (recorded, secret), _ = run_through_a_death(testbed, 1, program)
    stored = b"".join(
        path.read_bytes() for path in pathlib.Path(testbed.cluster.directory).rglob("*") if path.is_file()
    )
    assert bytes.fromhex(recorded) in stored
    assert bytes.fromhex(secret) not in stored


class Logbook:
    def __init__(self, path):
        self._out = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND)

    def write(self, text):
        os.write(self._out, text)


@pytest.mark.parametrize("is_cached", [True, False])
def test_a_bare_descriptor_is_never_restored_as_a_number(testbed, is_cached):
    folder = pathlib.Path(testbed.cluster.directory)
    source = "import functools, os\n" + inspect.getsource(Logbook)
    (folder / "logbooks.py").write_text(source + "@functools.cache\ndef shared(path):\n    return Logbook(path)\n")

    @upwell.remote(checkpoint="pickle_every_call")
    class Author:
        def __init__(self):
            sys.path.insert(0, str(folder))
            import logbooks

            self.own = None if is_cached else logbooks.Logbook(folder / "log")

        def write(self, text):
            import logbooks

            (self.own or logbooks.shared(folder / "log")).write(text)

    author = Author.remote()
    upwell.get(author.write.remote(b"first"))
    testbed.kill_node_of("Author")
    upwell.get(author.write.remote(b"last"))
    assert (folder / "log").read_bytes().endswith(b"firstlast")
    assert ["Logbook._out is a file descriptor" in text for text in testbed.warnings()] == ([] if is_cached else [True])


@pytest.mark.parametrize("mode", ["w", "a"])
def test_a_call_that_dies_just_after_writing_a_file_does_not_write_it_twice(testbed, mode):
    folder = pathlib.Path(testbed.cluster.directory, "shards")
    folder.mkdir()
    gate = folder.with_name("gate")

    @upwell.remote
    class Archivist:
        def flush(self):
            with open(folder / ("all" if mode == "a" else str(len(os.listdir(folder)))), mode) as file:
                file.write("episode")
            with upwell.unrecorded():
                while not gate.exists():
                    time.sleep(0.01)

    ref = (archivist := Archivist.remote()).flush.remote()
    until(lambda: any(path.read_text() for path in folder.iterdir()))
    testbed.kill_node_of("Archivist")
    gate.touch()
    upwell.get([ref, archivist.__ray_ready__.remote()])
    assert [path.read_text() for path in folder.iterdir()] == ["episode"]


def test_a_call_that_leaves_a_marker_and_crashes_finds_it_on_its_next_attempt(testbed):
    marker = pathlib.Path(testbed.cluster.directory, "marker")

    @upwell.remote(max_restarts=1, max_task_retries=1)
    class Flaky:
        def call(self):
            if not marker.exists():
                marker.write_text("")
                os._exit(1)
            return datetime.datetime.now

    assert upwell.get(Flaky.remote().call.remote()) == datetime.datetime.now


@pytest.mark.parametrize("is_edited", [False, True])
def test_a_file_that_is_updated_in_place_gets_the_later_writes(testbed, is_edited):
    folder = pathlib.Path(testbed.cluster.directory)
    (folder / "scores").write_text("....")

    def program(sink):
        with open(folder / "scores", "r+") as file:
            print("a", end="", file=file, flush=True)
            upwell.get(sink.add.remote("written"))
            with upwell.unrecorded():
                while not (folder / "killed").exists():
                    time.sleep(0.01)
            file.write("b")

    sink = Sink.remote()
    ref = interrupted.remote(sink, program)
    until(lambda: upwell.get(sink.read.remote()))
    if is_edited:
        (folder / "scores").write_text("a..!")
    testbed.kill_node_of("interrupted")
    (folder / "killed").touch()
    upwell.get([sink.open.remote(), ref])
    assert (folder / "scores").read_text() == ("ab.!" if is_edited else "ab..")


def test_a_thread_may_learn_where_it_runs_while_others_send_values(testbed):
    @upwell.remote(max_calls=1)
    def race():
        sys.setswitchinterval(1e-6)
        os.getpid()
        with concurrent.futures.ThreadPoolExecutor() as pool:
            puts = pool.map(lambda _: len([upwell.put(["name"] * 50) for _ in range(10)]), range(3))
            upwell.get_runtime_context().get_node_id(), socket.gethostname(), os.getppid()
            return sum(puts)

    assert upwell.get([race.remote() for _ in range(20)]) == [30] * 20


def test_a_task_does_not_stumble_on_a_file_that_it_had_just_moved(testbed):
    inbox = pathlib.Path(testbed.cluster.directory, "inbox")
    inbox.mkdir()
    (inbox / "log").write_text("rows")

    def program(sink):
        for path in inbox.iterdir():
            upwell.get(sink.add.remote(path.read_text()))
            path.rename(inbox.with_name("done"))
            with upwell.unrecorded():
                while not inbox.with_name("killed").exists():
                    time.sleep(0.01)

    sink = Sink.remote()
    ref = interrupted.remote(sink, program)
    until(inbox.with_name("done").exists)
    testbed.kill_node_of("interrupted")
    inbox.with_name("killed").touch()
    upwell.get([sink.open.remote(), ref])
    assert upwell.get(sink.read.remote()) == ["rows"]


@pytest.mark.parametrize("was_moved", [True, False])
def test_a_rerun_tells_a_move_that_it_had_made_from_one_that_fails(testbed, was_moved):
    folder = pathlib.Path(testbed.cluster.directory)
    (folder / "archive").mkdir()
    if was_moved:
        (folder / "log").write_text("rows")

    def program(sink):
        upwell.get(sink.add.remote(os.path.exists(folder / "archive")))
        try:
            outcome = shutil.move(folder / "log", folder / "archive")
        except FileNotFoundError:
            outcome = "missing"
        with upwell.unrecorded():
            (folder / "tried").touch()
            while not (folder / "killed").exists():
                time.sleep(0.01)
        sink.add.remote(outcome)

    sink = Sink.remote()
    ref = interrupted.remote(sink, program)
    until((folder / "tried").exists)
    testbed.kill_node_of("interrupted")
    (folder / "killed").touch()
    upwell.get([sink.open.remote(), ref])
    assert upwell.get(sink.read.remote()) == [True, str(folder / "archive" / "log") if was_moved else "missing"]


def cut_short(testbed, work, kill, *, is_task=False):
    """What `work` returns in a call or a task that is killed just after it has done that work once."""
    root = pathlib.Path(testbed.cluster.directory)
    (folder := root / "files").mkdir(exist_ok=True)

    def work_and_wait():
        result = work(folder)
        with upwell.unrecorded():
            (root / "worked").touch()
            while not (root / "killed").exists():
                time.sleep(0.01)
        return result

    @upwell.remote
    class Clerk:
        def call(self):
            return work_and_wait()

    ref = upwell.remote(work_and_wait).remote() if is_task else (_clerk := Clerk.remote()).call.remote()
    until((root / "worked").exists)
    kill("work_and_wait" if is_task else "Clerk")
    (root / "killed").touch()
    return upwell.get(ref)


@pytest.mark.parametrize("by_touch", [True, False])
def test_a_rerun_tells_its_own_lock_file_from_anothers(testbed, by_touch):
    (locks := pathlib.Path(testbed.cluster.directory, "files")).mkdir()
    (locks / "taken").touch()

    def claim(path):
        try:
            path.touch(exist_ok=False) if by_touch else open(path, "x").close()
        except FileExistsError:
            return False
        return True

    def claim_both(folder):
        return claim(folder / "taken"), claim(folder / "free")

    assert cut_short(testbed, claim_both, testbed.kill_node_of, is_task=True) == (False, True)
    assert not testbed.warnings()


def test_a_rerun_follows_a_link_to_where_it_led_before_the_call_moved_it(testbed):
    (versions := pathlib.Path(testbed.cluster.directory, "files")).mkdir()
    (versions / "v1").mkdir()
    (versions / "latest").symlink_to(versions / "v1")

    def publish(folder):
        latest = folder / "latest"
        (folder / "v2").mkdir()
        had_backup = (folder / "backup").is_symlink()
        old = latest.resolve()
        latest.unlink()
        shutil.rmtree(old)
        (folder / "backup").symlink_to("v2")
        latest.symlink_to("v2")
        return had_backup, old.name

    assert cut_short(testbed, publish, testbed.kill_node_of) == (False, "v1")
    assert sorted(os.listdir(versions)) == ["backup", "latest", "v2"] and (versions / "latest").is_dir()


@pytest.mark.parametrize("takes_node", [True, False])
def test_a_call_writes_no_second_file_under_a_new_name(testbed, takes_node):
    def spill(folder):
        (folder / uuid.uuid4().hex).write_text("block")
        return folder

    folder = cut_short(testbed, spill, testbed.kill_node_of if takes_node else testbed.kill_worker_of)
    assert len(os.listdir(folder)) == 1 and not testbed.warnings()


def test_a_worker_that_dies_after_a_call_has_followed_its_change_is_not_warned_of(testbed):
    sink = Sink.remote()

    def spill(folder):
        (folder / uuid.uuid4().hex).write_text("block")
        upwell.get(sink.add.remote(None))
        return os.listdir(folder)

    assert len(cut_short(testbed, spill, testbed.kill_worker_of)) == 1 and not testbed.warnings()


@pytest.mark.parametrize("takes_node", [True, False])
def test_a_call_that_was_cut_short_adds_to_a_map_once_and_keeps_what_others_wrote(testbed, takes_node):
    path = pathlib.Path(testbed.cluster.directory, "visits")

    @upwell.remote
    def contribute():
        np.memmap(path, np.int64, "r+")[1] = 10

    @upwell.remote
    class Tally:
        def __init__(self):
            self.visits = np.memmap(path, np.int64, "w+", shape=(3,))

        def add(self):
            self.visits[0] += 1
            upwell.get(contribute.remote())
            self.visits[0] += self.visits[1]
            with upwell.unrecorded():
                while not path.with_name("killed").exists():
                    time.sleep(0.01)

        def read(self):
            return self.visits.tolist()

    ref = (tally := Tally.remote()).add.remote()
    until(lambda: path.exists() and np.fromfile(path, np.int64)[:1].tolist() == [11])
    np.memmap(path, np.int64, "r+")[2] = 7
    (testbed.kill_node_of if takes_node else testbed.kill_worker_of)("Tally")
    path.with_name("killed").touch()
    upwell.get(ref)
    assert upwell.get(tally.read.remote()) == np.fromfile(path, np.int64).tolist() == [11, 10, 7]
    upwell.get(tally.add.remote())
    assert np.fromfile(path, np.int64).tolist() == [22, 10, 7]
    # The replay waits for seconds, and its map is an obstacle to a snapshot meanwhile.
    excused = "runs for long, and can have no snapshot", f"({path}) is open for both reading and writing"
    assert [it for it in testbed.warnings() if not all(words in it for words in excused)] == []


def test_a_cancel_beside_unrecorded_leaves_the_worker_recording(idle_testbed, tmp_path):
    @upwell.remote
    def spin(path):
        for number in itertools.count():
            with upwell.unrecorded(saves=False):
                if number == 100:
                    path.touch()

    @upwell.remote
    def is_recording():
        return upwell._native.Recorder.is_recording()

    idle_testbed.start(1, 1)
    for number in range(20):
        ref = spin.remote(path := tmp_path / str(number))
        until(path.exists)
        upwell.cancel(ref)
        with pytest.raises(upwell.exceptions.TaskCancelledError):
            upwell.get(ref)
        assert upwell.get(is_recording.remote())
