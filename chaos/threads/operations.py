"""What a random program's threads may do. It notes all that it sees in a hash chain."""

import collections
import concurrent.futures as cf
import io
import logging
import multiprocessing
import os
import queue
import random
import sched
import threading
import time
import uuid
import weakref
import zlib
from collections.abc import Iterator
from random import Random
from typing import Any

import numpy as np

import upwell
from upwell.util.executor import Executor
from upwell.util.multiprocessing import Pool

Head = tuple[int, int]
"""A place in the chain, and the hash there."""
Ending = tuple[list[tuple[int, str]], int]
"""The whole chain, and how many calls were made to the ledger."""


@upwell.remote(num_cpus=0)
class Ledger:
    def __init__(self) -> None:
        self.rows = collections.defaultdict(list)

    def add(self, who: str, number: Any, head: Any) -> int:
        self.rows[who].append((number, head))
        return len(self.rows[who])

    def read(self, who: str) -> list[Any]:
        return self.rows.pop(who, [])


@upwell.remote(num_cpus=0, max_retries=20)
def echo(value: Any, delay: float = 0.0) -> Any:
    time.sleep(delay)
    return value


@upwell.remote(num_cpus=0, max_retries=20)
def fail(delay: float = 0.0) -> None:
    time.sleep(delay)
    raise KeyError(1)


@upwell.remote(num_cpus=0, max_retries=20)
def stream(count: int) -> Iterator[int]:
    for n in range(count):
        time.sleep(0.001)
        yield n


class Thing:
    def __init__(self, n: int) -> None:
        self.n = n


_drawn: dict[int, float] = {}


def brief(r: Random) -> float:
    return r.choice([0.0002, 0.001, 0.002, 0.005])


class Core:
    """Each method named `s_` is an operation. What it returns is noted."""

    def set_up(self, who: str, ops: list[str], ledger: Any) -> None:
        self.who, self.ops, self.ledger = who, ops, ledger
        self.chain, self.sent, self.guard = [(0, "start")], 0, threading.RLock()
        self.lock, self.rlock, self.cond = threading.Lock(), threading.RLock(), threading.Condition()
        self.event, self.sem, self.barrier = threading.Event(), threading.Semaphore(2), threading.Barrier(2)
        self.queues = [queue.Queue(3), queue.LifoQueue(3), queue.PriorityQueue(3), queue.SimpleQueue()]
        self.local, self.is_over, self.threads, self.pool = threading.local(), False, [], None
        self.refs, self.futures, self.things, self.idents = [], [], set(), {}
        self.array, self.rng = np.zeros(20000), np.random.default_rng()
        self.weak, self.words, self.processes = weakref.WeakSet(), [], None
        self.text, self.log, self.tail = io.StringIO(), None, None
        self.logger = logging.getLogger(who)
        self.logger.propagate = False
        self.logger.addHandler(logging.StreamHandler(self.text))

    def note(self, *what: object) -> Head:
        with self.guard:
            text = repr(what)
            self.chain.append((zlib.crc32(text.encode(), self.chain[-1][0]), text))
            return len(self.chain) - 1, self.chain[-1][0]

    def report(self) -> Any:
        with self.guard:
            self.sent += 1
            return self.ledger.add.remote(self.who, self.sent, self.note("sent", self.sent))

    def step(self, r: Random) -> None:
        name = r.choice([it for it in self.ops if it.startswith("s_")] or ["s_sleep"])
        self.note(name, getattr(self, name)(r))

    def work(self, seed: float, count: int) -> Head:
        r = Random(seed)
        for _ in range(count):
            self.step(r)
        return self.note("worked", seed)

    def background(self, seed: int) -> None:
        r = Random(seed)
        while not self.is_over:
            self.step(r)
            if r.random() < 0.2:
                self.report()
            time.sleep(r.choice([0.002, 0.01, 0.03]))

    def begin_threads(self, count: int) -> None:
        for n in range(count):
            self.threads.append(threading.Thread(target=self.background, args=(n,), daemon=True))
            self.threads[-1].start()

    def end(self) -> Ending:
        self.is_over = True
        for thread in self.threads:
            thread.join()
        if self.pool:
            self.pool.shutdown()
        with self.guard:
            return list(self.chain), self.sent

    def leaf(self, n: float, delay: float) -> Head:
        self.note("leaf", n)
        time.sleep(delay)
        return self.note("leaf ends", n)

    def executor(self) -> cf.ThreadPoolExecutor:
        with self.guard:
            self.pool = self.pool or cf.ThreadPoolExecutor(3)
        return self.pool

    def s_sleep(self, r: Random) -> object:
        time.sleep(r.choice([0, brief(r)]))

    def s_lock(self, r: Random) -> object:
        with self.lock:
            self.note("in")
            time.sleep(brief(r))

    def s_trylock(self, r: Random) -> object:
        if got := self.lock.acquire(timeout=brief(r)) if r.random() < 0.5 else self.lock.acquire(False):
            time.sleep(brief(r))
            self.lock.release()
        return got, self.lock.locked()

    def s_rlock(self, r: Random) -> object:
        if got := self.rlock.acquire(timeout=brief(r)):
            with self.rlock:
                time.sleep(brief(r))
            self.rlock.release()
        return got

    def s_cond(self, r: Random) -> object:
        with self.cond:
            kind, size = r.randrange(4), len(self.chain)
            if kind == 0:
                return self.cond.wait(brief(r))
            if kind == 1:
                return self.cond.wait_for(lambda: len(self.chain) > size + 3, brief(r))
            self.cond.notify() if kind == 2 else self.cond.notify_all()

    def s_event(self, r: Random) -> object:
        return r.choice(
            [self.event.set, self.event.clear, self.event.clear, self.event.is_set, lambda: self.event.wait(brief(r))]
        )()

    def s_sem(self, r: Random) -> object:
        if got := self.sem.acquire(timeout=brief(r)):
            time.sleep(brief(r))
            self.sem.release()
        return got

    def s_barrier(self, r: Random) -> object:
        try:
            return self.barrier.wait(brief(r))
        except threading.BrokenBarrierError:
            self.barrier.reset()
            return "broken"

    def s_queue(self, r: Random) -> object:
        items = r.choice(self.queues)
        try:
            if r.random() < 0.5:
                return items.put(len(self.chain), timeout=brief(r)), items.qsize()
            return items.get(timeout=brief(r)) if r.random() < 0.8 else items.get_nowait()
        except (queue.Empty, queue.Full) as error:
            return type(error).__name__

    def s_submit(self, r: Random) -> object:
        future = self.executor().submit(self.leaf, r.random(), brief(r))
        kind = r.randrange(4)
        if kind == 0:
            return future.cancel()
        if kind == 1:
            return future.add_done_callback(lambda it: self.note("callback", it.result()))
        try:
            return future.result(brief(r) if kind == 2 else None)
        except cf.TimeoutError:
            return "late", future.running()

    def s_completed(self, r: Random) -> object:
        futures = {self.executor().submit(self.leaf, n, brief(r)): n for n in range(3)}
        if r.random() < 0.5:
            done, _ = cf.wait(futures, r.choice([None, brief(r)]), cf.FIRST_COMPLETED)
            return [futures[it] for it in done]
        order = []
        try:
            for it in cf.as_completed(futures, r.choice([None, brief(r)])):
                order.append(futures[it])
        except cf.TimeoutError:
            order.append("late")
        return order

    def s_own_pool(self, r: Random) -> object:
        with cf.ThreadPoolExecutor(2) as pool:
            return list(pool.map(self.leaf, range(3), [brief(r)] * 3))

    def s_timer(self, r: Random) -> object:
        timer = threading.Timer(brief(r), self.note, ["timer"])
        timer.start()
        time.sleep(brief(r))
        timer.cancel()
        timer.join()

    def s_thread(self, r: Random) -> object:
        thread = threading.Thread(target=self.leaf, args=(0, brief(r)))
        thread.start()
        thread.join(brief(r))
        self.note(thread.is_alive())
        thread.join()

    def s_name(self, r: Random) -> object:
        return threading.current_thread().name

    def s_ident(self, r: Random) -> object:
        with self.guard:
            return self.idents.setdefault(threading.current_thread(), len(self.idents))

    def s_local(self, r: Random) -> object:
        self.local.n = getattr(self.local, "n", 0) + 1
        return self.local.n

    def s_get(self, r: Random) -> object:
        try:
            return upwell.get(echo.remote(self.note("ask"), brief(r)), timeout=r.choice([None, 0, brief(r), 0.02]))
        except upwell.exceptions.GetTimeoutError:
            return "late"

    def s_errors(self, r: Random) -> object:
        try:
            return upwell.get([echo.remote(1, brief(r)), fail.remote(brief(r))], timeout=r.choice([None, 0.02]))
        except (upwell.exceptions.GetTimeoutError, KeyError) as error:
            return type(error).__name__

    def s_wait(self, r: Random) -> object:
        refs = [echo.remote(n, brief(r)) for n in range(3)]
        return [
            refs.index(it)
            for it in upwell.wait(refs, num_returns=r.randint(1, 3), timeout=r.choice([None, 0, 0.01]))[0]
        ]

    def s_shared_ref(self, r: Random) -> object:
        with self.guard:
            if r.random() < 0.5 or not self.refs:
                return self.refs.append(
                    echo.remote(self.note("share"), brief(r)) if r.random() < 0.7 else upwell.put(self.note("put"))
                )
            ref = self.refs.pop(0)
        return len(upwell.wait([ref], timeout=0)[0]), upwell.get(echo.remote(ref) if r.random() < 0.3 else ref)

    def s_future(self, r: Random) -> object:
        future = echo.remote(self.note("future"), brief(r)).future()
        if r.random() < 0.3:
            future.add_done_callback(lambda it: self.note("settled", it.result()))
        try:
            return future.result(r.choice([None, 0.005]))
        except cf.TimeoutError:
            return "late", future.result()

    def s_stream(self, r: Random) -> object:
        items, seen = stream.remote(3), []
        seen.append(items.next_ready())
        for ref in items:
            seen.append((upwell.get(ref), items.next_ready()))
        return seen

    def s_cancel(self, r: Random) -> object:
        ref = echo.remote(1, brief(r))
        time.sleep(brief(r))
        upwell.cancel(ref)
        try:
            return upwell.get(ref)
        except upwell.exceptions.TaskCancelledError:
            return "cancelled"

    def s_report(self, r: Random) -> object:
        ref = self.report()
        return upwell.get(ref) if r.random() < 0.5 else None

    def s_batch(self, r: Random) -> object:
        with self.guard, upwell.batch():
            refs = [self.report() for _ in range(2)]
        return upwell.get(refs)

    def s_array(self, r: Random) -> object:
        with self.guard:
            self.array += 1
            expected = float(self.array[0])
            ref = upwell.put(self.array) if r.random() < 0.5 else echo.remote(self.array)
            self.array += 1
        value = upwell.get(ref)
        assert value.min() == value.max() == expected, (value.min(), value.max(), expected)
        return expected

    def s_clock(self, r: Random) -> object:
        return r.choice([time.time, time.monotonic, time.perf_counter, time.thread_time])()

    def s_draw(self, r: Random) -> object:
        return r.choice(
            [random.random, np.random.rand, self.rng.random, uuid.uuid4, lambda: np.random.default_rng().random()]
        )()

    def s_log(self, r: Random) -> object:
        self.logger.warning("%d", len(self.chain))
        return self.text.tell()

    def s_set(self, r: Random) -> object:
        with self.guard:
            self.things.add(Thing(len(self.chain)))
            if len(self.things) > 5:
                return self.things.pop().n

    def s_sched(self, r: Random) -> object:
        plan = sched.scheduler()
        plan.enter(brief(r), 1, self.note, ["planned"])
        plan.run()

    def s_lookup(self, r: Random) -> object:
        return upwell.get(upwell.get_actor("ledger").read.remote("nobody"))

    def s_cluster(self, r: Random) -> object:
        return upwell.available_resources().get("CPU"), upwell.get_runtime_context().get_node_id()

    def s_actor(self, r: Random) -> object:
        if r.random() < 0.1:
            other = Ledger.remote()
            return upwell.get(other.add.remote("x", 1, 2))

    def s_file(self, r: Random) -> object:
        if r.random() < 0.05:
            with self.guard, open(f"{os.environ['FOLDER']}/{self.who}.log", "a") as file:
                file.write(f"{self.note('line')}\n")

    def s_open_log(self, r: Random) -> object:
        with self.guard:
            self.log = self.log or open(f"{os.environ['FOLDER']}/{self.who}.log", "a", buffering=1)  # noqa: SIM115
            self.log.write(f"{self.note('line')}\n")

    def s_read(self, r: Random) -> object:
        with open(os.environ["FOLDER"] + "/inputs/version") as file:
            return file.read()

    def s_load(self, r: Random) -> object:
        return float(np.load(os.environ["FOLDER"] + "/inputs/weights.npy")[-1])

    def s_stat(self, r: Random) -> object:
        folder = os.environ["FOLDER"] + "/inputs"
        return r.choice(
            [
                lambda: os.stat(folder + "/version").st_mtime_ns,
                lambda: os.listdir(folder),
                lambda: os.path.exists(folder + "/new"),
            ]
        )()

    def s_tail(self, r: Random) -> object:
        with self.guard:
            self.tail = self.tail or open(os.environ["FOLDER"] + "/inputs/versions")  # noqa: SIM115
            return len(self.tail.read())

    def s_environ(self, r: Random) -> object:
        with self.guard:
            os.environ["STEP"] = os.environ.get("STEP", "")[-3:] + str(r.randrange(10))
            return os.environ["STEP"]

    def s_cached(self, r: Random) -> object:
        return _drawn.setdefault(r.randrange(20), random.random())

    def s_paced(self, r: Random) -> object:
        for ref in stream.options(_generator_backpressure_num_objects=1).remote(4):
            if r.random() < 0.4:
                return upwell.get(ref)

    def s_compute(self, r: Random) -> object:
        if r.random() < 0.02:
            for _ in range(1_500_000):
                pass

    def s_print(self, r: Random) -> object:
        if r.random() < 0.1:
            print("", end="", flush=True)

    def s_map(self, r: Random) -> object:
        seen: list[object] = []
        try:
            seen += self.executor().map(self.leaf, range(3), [brief(r) for _ in range(3)], timeout=brief(r))
        except cf.TimeoutError:
            seen.append("late")
        return seen

    def s_slow_predicate(self, r: Random) -> object:
        def is_over() -> bool:
            self.note(upwell.get(echo.remote(1, 0.01)))
            return False

        with (condition := threading.Condition()):
            return condition.wait_for(is_over, 0.02)

    def s_new_name(self, r: Random) -> object:
        return threading.Thread().name

    def s_last_words(self, r: Random) -> object:
        """A thread's own variables are freed as it ends."""

        def keep() -> None:
            self.local.thing = thing = Thing(0)
            weakref.finalize(thing, self.words.append, len(self.chain))

        threading.Thread(target=keep).start()
        time.sleep(0.0001)
        return len(self.words)

    def s_unread_imap(self, r: Random) -> object:
        if r.random() < 0.05:
            with self.guard:
                self.processes = self.processes or Pool(1, ray_remote_args={"num_cpus": 0})
            self.processes.imap(abs, (self.words.append(n) or n for n in range(5)))
        return len(self.words)

    def s_threads(self, r: Random) -> object:
        return len(threading.enumerate()) if r.random() < 0.1 else None

    def s_dropped_pool(self, r: Random) -> object:
        if r.random() < 0.2:
            cycle = Thing(0)
            cycle.parts = cycle, cf.ThreadPoolExecutor(1)
            return cycle.parts[1].submit(self.note, "dropped").result()

    def s_weak(self, r: Random) -> object:
        with self.guard:
            cycle = Thing(0)
            cycle.parts = [cycle, *([] for _ in range(100))]
            self.weak.add(cycle)
            return len(self.weak)

    def s_cluster_pool(self, r: Random) -> object:
        with Executor(2) as pool:
            futures = {pool.submit(abs, n): n for n in range(3)}
            return [futures[it] for it in cf.wait(futures, r.choice([None, 0.01])).done]

    def s_pipe(self, r: Random) -> object:
        if r.random() < 0.1:
            one, other = multiprocessing.Pipe()
            with one, other:
                return one.poll(brief(r))

    def s_named(self, r: Random) -> object:
        return upwell.get(Ledger.options(name="ledger", get_if_exists=True).remote().read.remote("nobody"))
