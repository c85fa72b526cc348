"""Each row is a generator. It sets itself up, and then yields after each round how many operations that had."""

import contextlib
import functools
import importlib
import itertools
import mmap
import os
import shutil
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from benchmarks.shapes.shapes import check
from benchmarks.training.clusters import ON_DISK
from benchmarks.training.engines import Engine

from . import work

Rounds = Iterator[int]
ROWS: dict[str, Callable[[Engine], Rounds]] = {}
SIZES = {"1kB": 10**3, "100kB": 10**5, "1MB": 10**6, "25MB": 25 * 10**6, "500MB": 500 * 10**6}
WIDTHS = {"singly": 1, "pipelined": 200}


def row(variants: dict | None = None):
    def register(function):
        for suffix, value in (variants or {}).items():
            ROWS[f"{function.__name__}_{suffix}"] = functools.partial(function, value)
        if not variants:
            ROWS[function.__name__] = function
        return function

    return register


def seconds_per_operation(engine_name: str, name: str, seconds: float) -> float:
    rounds = ROWS[name](Engine(engine_name, declared=False))
    next(rounds)
    for limit_s in seconds / 4, seconds:  # The first warms up.
        done, began = 0, time.perf_counter()
        while (passed_s := time.perf_counter() - began) < limit_s or not done:
            done += next(rounds)
    rounds.close()
    return passed_s / done


def actors(engine: Engine, cls: type, count: int, **options) -> list:
    """Each is on the next node, so that both engines place them alike."""
    remote, nodes = engine.api.remote(num_cpus=0, **options)(cls), itertools.cycle(sorted(engine.working_nodes()))
    return [engine.near(node, remote).remote() for node in itertools.islice(nodes, count)]


def util(engine: Engine, part: str = ""):
    return importlib.import_module(f"{engine.name}.util{part}")


def successors(engine: Engine, function, width: int) -> Rounds:
    for first in itertools.count(0, width):
        asked = range(first, first + width)
        check(engine.api.get([function.remote(number) for number in asked]), [number + 1 for number in asked])
        yield width


def calls(engine: Engine, cls: type, width: int, method: str = "successor", **options) -> Rounds:
    [actor] = actors(engine, cls, 1, **options)
    yield from successors(engine, getattr(actor, method), width)


def changing_array(size_bytes: int) -> Iterator[np.ndarray]:
    """Every page differs from last time."""
    array = np.random.default_rng(0).random(size_bytes // 8)
    while True:
        array[:: mmap.PAGESIZE // 8] += 1
        yield array


@row({"singly": 1, "in_a_loop": 1000})
def tasks(width, engine):
    return successors(engine, engine.api.remote(work.successor), width)


@row(WIDTHS)
def actor(width, engine):
    return calls(engine, work.Plain, width)


@row(WIDTHS)
def async_actor(width, engine):
    return calls(engine, work.Async, width)


@row()
def async_actor_that_awaits(engine):
    return calls(engine, work.Async, 200, "nap")


@row(WIDTHS)
def threaded_actor(width, engine):
    return calls(engine, work.Plain, width, max_concurrency=4)


@row()
def threaded_actor_that_computes(engine):
    return calls(engine, work.Plain, 8, "multiply", max_concurrency=4)


@row()
def actor_with_idle_thread(engine):
    return calls(engine, work.Idling, 1)


@row()
def caller_with_idle_thread(engine):
    is_done = threading.Event()
    threading.Thread(target=is_done.wait, daemon=True).start()
    try:
        yield from calls(engine, work.Plain, 1)
    finally:
        is_done.set()


@contextlib.contextmanager
def tensorboard(folder: str) -> Iterator[Callable[[int], object]]:
    with importlib.import_module("torch.utils.tensorboard").SummaryWriter(folder) as writer:
        yield lambda step: writer.add_scalar("loss", 1 / step, step)


@contextlib.contextmanager
def wandb(folder: str) -> Iterator[Callable[[int], object]]:
    run = importlib.import_module("wandb").init(mode="offline", dir=folder, settings={"silent": True})
    try:
        yield lambda step: run.log({"loss": 1 / step})
    finally:
        run.finish()


@row({"tensorboard": tensorboard, "wandb": wandb})
def logged_step(logger, engine):
    """As `actor_singly`, with one point for each call. Its folder is an ordinary one, and no scratch."""
    os.mkdir(folder := os.path.join(ON_DISK, f"upwell-points-{time.time_ns()}"))
    try:
        with logger(folder) as log:
            for step, count in enumerate(calls(engine, work.Plain, 1), 1):
                log(step)
                yield count
    finally:
        shutil.rmtree(folder)


@row()
def step_24_actors(engine):
    simulators = actors(engine, work.Plain, 24)
    for number in itertools.count():
        check(engine.api.get([each.successor.remote(number) for each in simulators]), [number + 1] * 24)
        yield 1


@row()
def wait_among_10000(engine):
    task = engine.api.remote(work.successor)
    with engine.batch():
        refs = [task.remote(number) for number in range(10_000)]
    while True:
        pending = refs
        for _ in range(500):
            [ready], pending = engine.api.wait(pending)
            check(0 < engine.api.get(ready) <= 10_000, True)
            yield 1


@row()
def wait_and_call_again(engine):
    running = {each.successor.remote(0): (each, 1) for each in actors(engine, work.Plain, 8)}
    while True:
        [ready], _ = engine.api.wait(list(running))
        each, number = running.pop(ready)
        check(engine.api.get(ready), number)
        running[each.successor.remote(number)] = each, number + 1
        yield 1


@row({"task": False, "actor": True})
def generator(is_method, engine):
    [actor] = actors(engine, work.Plain, 1)
    function = actor.numbers if is_method else engine.api.remote(work.numbers)
    while True:
        check([engine.api.get(ref) for ref in function.remote(500)], list(range(500)))
        yield 500


@row()
def actor_pool(engine):
    pool = util(engine).ActorPool(actors(engine, work.Plain, 4))
    while True:
        answers = pool.map_unordered(lambda each, number: each.successor.remote(number), range(200))
        check(sorted(answers), list(range(1, 201)))
        yield 200


@row()
def queue(engine):
    line = util(engine, ".queue").Queue(actor_options={"num_cpus": 0})
    for number in itertools.count():
        line.put(number)
        check(line.get(), number)
        yield 1


@row(SIZES)
def put(size_bytes, engine):
    for array in changing_array(size_bytes):
        check(engine.api.get(engine.api.put(array))[0], array[0])
        yield 1


@row(SIZES)
def three_bare_writes(size_bytes, _engine):
    """The floor of a `put` on three nodes that share a disk."""
    memory = mmap.mmap(-1, -(-size_bytes // mmap.PAGESIZE) * mmap.PAGESIZE)
    memory.write(os.urandom(len(memory)))

    def write(descriptor):
        for at in range(0, len(memory), 1 << 20):
            os.pwrite(descriptor, memoryview(memory)[at : at + (1 << 20)], at)
        os.fdatasync(descriptor)

    with tempfile.TemporaryDirectory(dir=ON_DISK) as folder, ThreadPoolExecutor(3) as pool:
        files = [os.open(f"{folder}/{number}", os.O_WRONLY | os.O_CREAT | os.O_DIRECT) for number in range(3)]
        try:
            while True:
                list(pool.map(write, files))
                yield 1
        finally:
            list(map(os.close, files))


@row({"100kB": 10**5, "4MB": 4 * 10**6})
def actors_return(size_bytes, engine):
    cameras = actors(engine, work.Plain, 3)
    for seed in itertools.count():
        frames = engine.api.get([each.frames.remote(size_bytes, seed) for each in cameras])
        check([each.nbytes for each in frames], [size_bytes] * 3)
        yield 3


@row()
def weights_to_24_actors(engine):
    simulators = actors(engine, work.Plain, 24)
    for weights in changing_array(SIZES["25MB"]):
        ref = engine.api.put(weights)
        check(engine.api.get([each.load.remote(ref) for each in simulators]), [weights[0]] * 24)
        yield 1


@row()
def start_placement_group(engine):
    while True:
        group = util(engine).placement_group([{"CPU": 1}] * 3, strategy="SPREAD")
        engine.api.get(group.ready())
        util(engine).remove_placement_group(group)
        yield 1


@row()
def start_50_actors(engine):
    while True:
        started = actors(engine, work.Plain, 50)
        check(engine.api.get([each.successor.remote(0) for each in started]), [1] * 50)
        list(map(engine.api.kill, started))
        yield 1


@row()
def start_script(engine):
    script = f"import {engine.name} as ray; ray.init(); assert ray.get(ray.remote(lambda: 1).remote())"
    while True:
        subprocess.run([sys.executable, "-c", script], check=True, capture_output=True)
        yield 1
