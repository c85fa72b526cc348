"""Actors with threads, through the loss of their node: the same state, each call made once, and threads that go on."""

import asyncio
import collections
import itertools
import os
import queue
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor, as_completed
from multiprocessing.pool import ThreadPool

import numpy as np
import pytest

import upwell
from support import attempt, until
from upwell import get, method, remote
from upwell._worker.concurrency import positions
from upwell.exceptions import ActorDiedError


@remote
class Sink:
    def __init__(self):
        self.items = []

    def add(self, item):
        self.items.append(item)
        return len(self.items)

    def read(self):
        return self.items


@remote
def echo(value):
    return value


class Replayed:
    """It cannot rest in a checkpoint, so all that it does is replayed."""

    __upwell_stateless__ = ()
    """A class with a hint for its pickles takes no output snapshots."""

    def never_rest(self):
        def wait_for_ever():
            for _ in itertools.count():
                time.sleep(3600)

        threading.Thread(target=wait_for_ever, daemon=True).start()


@pytest.mark.parametrize("has_lock", [True, False])
def test_overlapping_calls_are_replayed_in_the_order_in_which_they_took_effect(testbed, has_lock):
    @remote(max_concurrency=4, concurrency_groups={"reads": 2})
    class Server(Replayed):
        def __init__(self):
            self.lock, self.order, self.weights = threading.Lock(), [], np.zeros(100_000)
            self.never_rest()

        def apply(self, number):
            gradient = np.sin(np.full(100_000, float(number)))
            if has_lock:
                with self.lock:
                    self.weights += gradient
                    self.order.append(number)
                    return len(self.order)
            self.order.append(number)
            return len(self.order)

        @method(concurrency_group="reads")
        def read(self):
            with self.lock:
                return list(self.order), self.weights.sum()

    server = Server.remote()
    get([server.apply.remote(number) if number % 9 else server.read.remote() for number in range(300)])
    before = get(server.read.remote())
    testbed.kill_node_of("Server")
    assert get(server.read.remote()) == before


class Loader:
    """Counts how often it is constructed, which a checkpoint spares it."""

    def __init__(self, folder, kind):
        attempt(folder / "constructed")
        self.ready, self.queue, self.made = collections.deque(), queue.Queue(3), 0
        self.stop, self.kind = threading.Event(), kind
        thread = threading.Thread(target=getattr(self, kind), daemon=True)
        thread.start()
        self.thread = thread if kind == "produce" else None

    def poll(self):
        while True:
            if len(self.ready) < 4:
                self.ready.append(self.made)
                self.made += 1
            time.sleep(0.001)

    def produce(self):
        number = 0
        while not self.stop.is_set():
            self.offer(number)
            number += 1

    def offer(self, item):
        self.queue.put(item)

    def iterate(self):
        for number in itertools.count():
            self.queue.put(number)

    def take(self):
        while self.kind == "poll" and not self.ready:
            time.sleep(0.001)
        return self.ready.popleft() if self.kind == "poll" else self.queue.get(timeout=30)


with_each_checkpoint = pytest.mark.parametrize(
    "options",
    [{"checkpoint": "pickle"}, {"runtime_env": {"env_vars": {"UPWELL_SNAPSHOT_INTERVAL_S": "0.2"}}}],
    ids=["pickle", "snapshot"],
)


def await_checkpoint(testbed, name):
    until(lambda: testbed.listed(name)[0]["replay_steps"] == 0)


@with_each_checkpoint
@pytest.mark.parametrize("kind", ["poll", "produce", "iterate"])
def test_a_prefetch_thread_goes_on_where_it_was(testbed, tmp_path, kind, options):
    is_saved = kind != "iterate" or "checkpoint" not in options
    loader = remote(**options)(Loader).remote(tmp_path, kind)
    taken = [get(loader.take.remote()) for _ in range(20)]
    if is_saved:
        await_checkpoint(testbed, "Loader")
    for kill in testbed.kill_worker_of, testbed.kill_node_of:
        taken += [get(loader.take.remote()) for _ in range(20)]
        kill("Loader")
    taken += [get(loader.take.remote()) for _ in range(20)]
    assert taken == list(range(80))
    assert (tmp_path / "constructed").read_text() == ("." if is_saved else "...")


@with_each_checkpoint
@pytest.mark.parametrize("rests", [True, False])
def test_each_call_of_a_polling_thread_takes_effect_once(testbed, rests, options):
    @remote(**options)
    class Reporter(Replayed):
        def start(self, sink):
            self.stop, self.acknowledged = threading.Event(), []
            self.thread = threading.Thread(target=self.report, args=(sink,))
            self.thread.start()
            if not rests:
                self.never_rest()

        def report(self, sink):
            while not self.stop.wait(0.01):
                ref = sink.add.remote(len(self.acknowledged))
                self.acknowledged.append((bool(upwell.wait([ref], timeout=0.0005)[0]), get(ref)))

        def read(self):
            return self.acknowledged

        def finish(self):
            self.stop.set()
            self.thread.join()
            return self.acknowledged, self.thread.is_alive()

    sink, reporter = Sink.remote(), Reporter.remote()
    get(reporter.start.remote(sink))
    if rests:
        await_checkpoint(testbed, "Reporter")
    for kill in testbed.kill_node_of, testbed.kill_worker_of:
        goal = len(get(sink.read.remote())) + 20
        until(lambda goal=goal: len(get(sink.read.remote())) > goal)
        before = get(reporter.read.remote())
        kill("Reporter")
    acknowledged, is_alive = get(reporter.finish.remote())
    assert acknowledged[: len(before)] == before
    assert get(sink.read.remote()) == [count - 1 for _, count in acknowledged] == list(range(len(acknowledged)))
    assert not is_alive


def test_an_actor_that_always_has_a_call_running_has_snapshots(testbed, tmp_path):
    @remote(max_concurrency=8)
    class Busy:
        def __init__(self):
            attempt(tmp_path / "constructed")
            self.served = []

        def serve(self, number):
            time.sleep(0.07)
            self.served.append(number)

        def read(self):
            return sorted(self.served)

    def call_again():
        calls.extend([busy.serve.remote(len(calls) + number) for number in range(20)])
        get(calls[:-8])
        return testbed.listed("Busy")[0]["restores_from"] == "snapshot"

    busy, calls = Busy.remote(), []
    until(call_again)
    get(calls)
    testbed.kill_node_of("Busy")
    assert get(busy.read.remote()) == list(range(len(calls)))
    assert (tmp_path / "constructed").read_text() == "."


@pytest.mark.parametrize("checkpoint", ["pickle", "auto"])
def test_an_executor_and_timers_survive(testbed, checkpoint):
    @remote(checkpoint=checkpoint)
    class Mapper:
        def __init__(self, sink):
            self.pool, self.sink, self.order, self.ticks = ThreadPoolExecutor(4), sink, [], 0
            self.tick()

        def tick(self):
            self.ticks += 1
            self.timer = threading.Timer(0.02, self.tick)
            self.timer.start()

        def work(self, number):
            time.sleep(number % 3 / 1000)
            return get(self.sink.add.remote(number))

        def map(self, numbers):
            futures = [self.pool.submit(self.work, number) for number in numbers]
            futures += [echo.remote(-number).future() for number in numbers]
            self.order += [future.result() for future in as_completed(futures)]
            return self.order, self.ticks

    sink = Sink.remote()
    mapper = Mapper.remote(sink)
    get(mapper.map.remote(range(20)))
    await_checkpoint(testbed, "Mapper")
    before, ticks = get(mapper.map.remote(range(20, 40)))
    testbed.kill_node_of("Mapper")
    assert get(mapper.map.remote(range(40, 60)))[0][:80] == before
    assert sorted(get(sink.read.remote())) == list(range(60))
    until(lambda: get(mapper.map.remote([]))[1] > ticks + 3)


def test_a_thread_that_never_waits_is_preempted_at_the_same_places(testbed):
    @remote
    class Learner:
        def __init__(self):
            self.steps, self.seen, self.is_running = 0, [], True
            threading.Thread(target=self.learn, daemon=True).start()

        def learn(self):
            while self.is_running:
                np.sin(np.arange(200_000))
                self.steps += 1

        def look(self):
            self.seen.append(self.steps)
            return self.seen

    learner = Learner.remote()
    before = [get(learner.look.remote()) for _ in range(30)][-1]
    testbed.kill_node_of("Learner")
    assert get(learner.look.remote())[:-1] == before


def test_a_thread_that_had_made_way_for_calls_goes_no_further_in_the_replay(testbed):
    @remote
    class Tally:
        def __init__(self):
            self.lock, self.count, self.seen = threading.Lock(), 0, []
            threading.Thread(target=self.count_up, daemon=True).start()

        def count_up(self):
            while True:
                with self.lock:
                    self.count += 1

        def look(self):
            self.seen.append(self.count)
            return self.seen

    tally = Tally.remote()
    before = get([tally.look.remote() for _ in range(20)])[-1]
    testbed.kill_node_of("Tally")
    assert get(tally.look.remote())[:-1] == before


def test_threads_that_block_on_each_other_outside_python_do_not_deadlock(testbed):
    @remote(max_concurrency=2)
    class Relay(Replayed):
        def __init__(self):
            self.pipes, self.heard = {}, []
            self.never_rest()

        def pipe(self, number):
            return self.pipes.setdefault(number, os.pipe())

        def listen(self, number):
            self.heard.append(os.read(self.pipe(number)[0], 1))
            return self.heard

        def speak(self, number):
            os.write(self.pipe(number)[1], b"%d" % number)

    relay = Relay.remote()
    for number in range(5):
        heard = relay.listen.remote(number)
        relay.speak.remote(number)
        assert get(heard) == [b"%d" % each for each in range(number + 1)]
        if number == 3:
            testbed.kill_node_of("Relay")


@pytest.mark.parametrize("on_divergence", ["fail", "warn"])
def test_a_replay_that_cannot_follow_its_turns_names_the_method(testbed, on_divergence):
    @remote(max_concurrency=2, on_divergence=on_divergence)
    class Moody(Replayed):
        def __init__(self):
            self.never_rest()

        def nap(self):
            for _ in range(3 if not upwell.get_runtime_context().was_current_actor_reconstructed else 1):
                time.sleep(0.001)

    moody = Moody.remote()
    get(moody.nap.remote())
    testbed.kill_node_of("Moody")
    if on_divergence == "warn":
        assert get(moody.__ray_ready__.remote())
    else:
        with pytest.raises(ActorDiedError, match="share state only under a lock"):
            get(moody.__ray_ready__.remote())
    assert "nap ended sooner than before" in until(testbed.warnings)[0]


def test_the_timers_of_a_threads_own_event_loop_fire_between_the_same_calls(testbed):
    @remote
    class Ticker:
        def __init__(self):
            self.ticks = 0
            threading.Thread(target=lambda: asyncio.run(self.tick()), daemon=True).start()

        async def tick(self):
            while True:
                await asyncio.sleep(0.01)
                self.ticks += 1

        def read(self):
            return self.ticks

    ticker = Ticker.remote()
    until(lambda: get(ticker.read.remote()) > 20)
    testbed.kill_node_of("Ticker")
    ticks = get(ticker.read.remote(), timeout=50)
    assert ticks > 20
    until(lambda: get(ticker.read.remote()) > ticks)


def test_a_threads_own_event_loop_may_use_an_executor(testbed, folder):
    def work():
        """In the replay it is over at once, so the executor starts fewer threads."""
        with upwell.unrecorded():
            is_replay = (folder / "killed").exists()
        time.sleep(0 if is_replay else 0.005)

    @remote
    class Client:
        def __init__(self):
            self.loop, self.times = asyncio.new_event_loop(), []
            threading.Thread(target=self.loop.run_forever, daemon=True).start()

        async def fetch(self):
            await asyncio.gather(*(asyncio.to_thread(work) for _ in range(20)))
            return time.time()

        def ask(self):
            self.times.append(asyncio.run_coroutine_threadsafe(self.fetch(), self.loop).result())
            return self.times

    client = Client.remote()
    times = get([client.ask.remote() for _ in range(20)])[-1]
    testbed.kill_node_of("Client", meanwhile=(folder / "killed").touch)
    assert get(client.ask.remote(), timeout=50)[:-1] == times


def test_the_place_of_a_preemption_is_found_in_a_long_loop_without_a_look_at_each_pass(monkeypatch):
    def count(at_pass):
        for number in range(2000):
            at_pass(number)

    def note(number):
        if number == 1500 and not places:
            places.append(positions.position_of(positions.users_frames(sys._getframe(1))))

    def run():
        trap = positions.Trap(lambda: sprung.append(len(looks)))
        for _ in "first", "replay":
            count(note)
            if not sprung:
                looks.clear()
                trap.seek(places[0])

    places, sprung, looks = [], [], []
    monkeypatch.setattr(positions, "_visit", lambda frames: looks.append(0) or frames[0].f_locals.get("number"))
    (thread := threading.Thread(target=run)).start()
    thread.join()
    assert len(sprung) == 1 and sprung[0] < 5


def test_each_call_is_replayed_on_the_thread_that_it_had(testbed):
    @remote(max_concurrency=3)
    class Sampler(Replayed):
        def __init__(self):
            self.local, self.drawn = threading.local(), []
            self.never_rest()

        def draw(self):
            generator = vars(self.local).setdefault("generator", np.random.default_rng())
            time.sleep(0.003)
            self.drawn.append(number := (generator.random(), threading.current_thread().name))
            return number

        def read(self):
            return self.drawn

    sampler = Sampler.remote()
    draws = [sampler.draw.remote() for _ in range(200)]
    get(draws[40])
    testbed.kill_node_of("Sampler")
    assert sorted(get(draws, timeout=50)) == sorted(get(sampler.read.remote()))
    assert not testbed.warnings()


def test_a_replay_that_has_differed_does_not_wait_long_for_a_thread_that_it_no_longer_feeds(testbed):
    @remote(on_divergence="warn")
    class Logger(Replayed):
        def __init__(self):
            self.reader, self.writer = os.pipe()
            self.news = queue.Queue()
            threading.Thread(target=self.copy, daemon=True).start()

        def copy(self):
            while self.news.get():
                os.read(self.reader, 1)

        def log(self, sink):
            is_first_run = not upwell.get_runtime_context().was_current_actor_reconstructed
            get(sink.add.remote(is_first_run))
            os.write(self.writer, b"." * is_first_run)
            self.news.put(True)
            time.sleep(0.2)
            get(sink.add.remote("logged"))
            time.sleep(600 * is_first_run)

    logger, sink = Logger.remote(), Sink.remote()
    logging = logger.log.remote(sink)
    until(lambda: "logged" in get(sink.read.remote()))
    testbed.kill_node_of("Logger")
    get(logging, timeout=50)
    assert "Logger.log was run again" in until(testbed.warnings)[0]


def test_a_librarys_thread_that_runs_the_actors_code_is_not_lost_to_a_checkpoint(testbed):
    @remote(checkpoint="pickle")
    class Ticker:
        def __init__(self):
            self.ticks = queue.Queue(1)
            pool = ThreadPool(1)
            pool.apply_async(self.tick)
            self.ticks.get()

        def tick(self):
            while True:
                self.ticks.put("tick")

    ticker = Ticker.remote()
    get(ticker.__ray_ready__.remote())
    assert "a thread that takes no turns is running its tick" in until(testbed.warnings)[0]


def test_a_shutdown_hook_can_wait_for_the_actors_threads(testbed, tmp_path):
    @remote
    class Tidy:
        def __init__(self):
            self.stop = threading.Event()
            self.thread = threading.Thread(target=self.stop.wait)
            self.thread.start()

        def __ray_shutdown__(self):
            self.stop.set()
            self.thread.join()
            (tmp_path / "tidied").touch()

    Tidy.remote().__ray_terminate__.remote()
    until((tmp_path / "tidied").exists)


@pytest.mark.parametrize("can_rest", [False, True])
def test_where_a_thread_runs_is_no_divergence(testbed, can_rest):
    @remote
    class Robot(Replayed):
        def __init__(self, sink):
            self.sink, self.beats, self.stopped = sink, 0, threading.Event()
            self.thread = threading.Thread(target=self.beat, daemon=True)
            self.thread.start()
            if not can_rest:
                self.never_rest()

        def beat(self):
            while not self.stopped.wait(0.01):
                node = upwell.get_runtime_context().get_node_id()
                get(self.sink.add.remote((self.beats, os.getpid(), f"on {node}")))
                self.beats += 1

        def stop(self):
            self.stopped.set()
            self.thread.join()
            return self.beats

    sink = Sink.options(num_cpus=0).remote()
    robot = Robot.remote(sink)
    until(lambda: len(get(sink.read.remote())) > 5)
    testbed.kill_node_of("Robot")
    until(lambda: len({node for _, _, node in get(sink.read.remote())}) == 2)
    beats = get(robot.stop.remote())
    assert [beat for beat, _, _ in get(sink.read.remote())] == list(range(beats))
