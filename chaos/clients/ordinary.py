"""Programs as people write them, with nothing declared, and a death in the middle of each beside those of the faults.

Each deals with `count` distinct items. It returns what its driver was *told* of them along the way, and what was *kept*
in an actor at the end. After an exact recovery the two are the same.
"""

import asyncio
import concurrent.futures
import contextlib
import datetime
import importlib.util
import os
import random
import threading
import time
import uuid

import numpy as np

import upwell
from chaos.clients.programs import actor, cohort, noise, noisy_task, task
from chaos.clients.shortcuts import sight
from upwell.exceptions import ActorUnavailableError, RayActorError

THREADS = 4
TALLY = []


@actor
class Sink:
    def __init__(self):
        self.items = []

    def add(self, *items):
        self.items += [str(item.tolist() if hasattr(item, "tolist") else item) for item in items]
        return self.items[-1]

    def all(self):
        return self.items


@upwell.unrecorded(saves=False)
def die_once(marker):
    if not marker.exists():
        marker.touch()
        os._exit(1)


@task
def slowly(value):
    time.sleep(random.random() / 50)
    return value


def _timestamps(count):
    return (f"{index} {time.time()} {time.monotonic_ns()} {datetime.datetime.now()}" for index in range(count))


def _entropy(count):
    rng = np.random.default_rng()
    return (f"{uuid.uuid4()} {rng.random()} {np.random.rand()} {random.random()}" for _ in range(count))


def _completions(count):
    futures = [slowly.options(scheduling_strategy="SPREAD").remote(index).future() for index in range(count)]
    return (future.result() for future in concurrent.futures.as_completed(futures))


def _tensors(count):
    import torch

    return (torch.full((3,), float(index)) for index in range(count))


SOURCES = {"timestamps": _timestamps, "entropy": _entropy, "completions": _completions, "tensors": _tensors}


@task
def feed(sink, source, count, marker):
    told = []
    for item in SOURCES[source](count):
        told.append(upwell.get(sink.add.remote(item)))
        if len(told) == count // 2:
            die_once(marker)
    return told


@task
def feed_from_threads(sink, _source, count, marker):
    with concurrent.futures.ThreadPoolExecutor(THREADS) as pool:
        told = list(pool.map(lambda index: upwell.get(sink.add.remote(index)), range(count)))
    die_once(marker)
    return told


@actor
class Dispatcher:
    """The order of a set of strings decides which job is next."""

    def __init__(self, count, _sink):
        self.jobs = {f"job-{index}" for index in range(4 * count)}
        self.before = set(self.jobs)

    def step(self, _index):
        return self.jobs.pop()

    def all(self):
        return sorted(self.before - self.jobs)


@actor
class Tallier:
    """Its state is in a class attribute and a global."""

    calls = 0

    def __init__(self, _count, _sink):
        pass

    def step(self, index):
        Tallier.__ray_actor_class__.calls += 1
        TALLY.append(f"{index} {self.calls}")
        return TALLY[-1]

    def all(self):
        return TALLY


@actor
class Collector:
    """Passes on what it has whenever the clock says so."""

    def __init__(self, _count, sink):
        self.sink, self.buffer, self.flushed_at = sink, [], time.time()

    def step(self, index):
        self.buffer.append(index)
        if time.time() - self.flushed_at > 0.02:
            self.flush()
        return str(index)

    def flush(self):
        if self.buffer:
            upwell.get(self.sink.add.remote(*self.buffer))
        self.buffer, self.flushed_at = [], time.time()

    def all(self):
        self.flush()
        return upwell.get(self.sink.all.remote())


@actor
class ParameterServer:
    def __init__(self, _count, _sink):
        self.lock, self.updates = threading.Lock(), []

    def step(self, index):
        time.sleep(random.random() / 100)
        with self.lock:
            self.updates.append(f"{index} {len(self.updates)}")
            return self.updates[-1]

    def all(self):
        return self.updates


@actor
class Batcher:
    def __init__(self, _count, _sink):
        self.queue, self.served = asyncio.Queue(), []
        self.server = asyncio.create_task(self.serve())

    async def serve(self):
        while True:
            batch = [await self.queue.get()]
            await asyncio.sleep(0.005)
            batch += [self.queue.get_nowait() for _ in range(self.queue.qsize())]
            for index, reply in batch:
                self.served.append(f"{index} in {len(batch)}")
                reply.set_result(self.served[-1])

    async def step(self, index):
        reply = asyncio.get_running_loop().create_future()
        await self.queue.put((index, reply))
        return await reply

    async def all(self):
        return self.served


TASKS = dict.fromkeys(SOURCES, feed) | {"threads": feed_from_threads}
ACTORS = {
    "set": Dispatcher,
    "globals": Tallier,
    "timed-flush": Collector,
    "lock": ParameterServer.options(max_concurrency=THREADS),
    "batcher": Batcher,
}
KINDS = [kind for kind in (*TASKS, *ACTORS) if kind != "tensors" or importlib.util.find_spec("torch")]


def run(kind, count, pause_s, marker):
    """A pause may leave time for a checkpoint, so that an actor comes back now from one and now by a replay."""
    sink = Sink.options(scheduling_strategy="SPREAD").remote()
    if kind in TASKS:
        told = upwell.get(TASKS[kind].options(scheduling_strategy="SPREAD").remote(sink, kind, count, marker))
        return {"told": told, "kept": upwell.get(sink.all.remote())}
    subject = ACTORS[kind].options(scheduling_strategy="SPREAD").remote(count, sink)
    calls = [subject.step.remote(index) for index in range(count // 2)]
    upwell.wait(calls, num_returns=len(calls) // 2)
    time.sleep(pause_s)
    upwell.kill(subject, no_restart=False)
    calls += [subject.step.remote(index) for index in range(count // 2, count)]
    return {"told": upwell.get(calls), "kept": upwell.get(subject.all.remote())}


@task
def move_files(sink, inbox, done, marker):
    told, paths = [], list(inbox.iterdir())
    for path in paths:
        moved = path.rename(done / path.name)
        if len(told) == len(paths) // 2:
            die_once(marker)
        told.append(upwell.get(sink.add.remote(moved.read_text())))
    return told


def run_mover(count, marker):
    """A move that is made twice raises. An item is kept only if its file was moved."""
    inbox, done = (marker.with_name(f"{marker.name}-{name}") for name in ("inbox", "done"))
    inbox.mkdir()
    done.mkdir()
    for name in map(str, range(count)):
        (inbox / name).write_text(name)
    sink = Sink.options(scheduling_strategy="SPREAD").remote()
    told = upwell.get(move_files.options(scheduling_strategy="SPREAD").remote(sink, inbox, done, marker))
    return {"told": told, "kept": [name for name in upwell.get(sink.all.remote()) if (done / name).exists()]}


@actor
class Fickle:
    """It cannot be replayed, so it must come back from a checkpoint."""

    def __init__(self, run=None):
        self.draws = [run]

    def draw(self):
        self.draws.append(noise())
        return self.draws[-1]

    def all(self):
        return self.draws


def run_fickle(count, checkpoint):
    fickle, told = Fickle.options(scheduling_strategy="SPREAD", checkpoint=checkpoint).remote(), []
    try:
        told += upwell.get([fickle.draw.remote() for _ in range(count)])
        upwell.kill(fickle, no_restart=False)
        return {"told": told, "kept": upwell.get(fickle.all.remote())[1:]}
    except RayActorError as error:
        return {"told": told, "death": str(error)}


@noisy_task
def experiment(name, marker):
    """Every run of it is different, and must be given the actor that the first one made. So each writes that down."""
    made = Fickle.options(name=name).remote(noise())
    told = upwell.get(made.all.remote())
    sight(marker.parent, name, [made._actor_id.hex(), told], "experiment", cohort=cohort())
    die_once(marker)
    return {"told": told, "kept": upwell.get(upwell.get_actor(name).all.remote())}


@upwell.remote(recovery="restart", max_restarts=-1, scheduling_strategy="SPREAD")
class Trial:
    def __init__(self, sink):
        self.sink = sink

    def step(self, index):
        return upwell.get(self.sink.add.remote(index))


def run_trial(count):
    """Its calls have no retries, so one that fails may have run, but none runs twice."""
    sink = Sink.options(scheduling_strategy="SPREAD").remote()
    trial, told = Trial.remote(sink), []
    calls = [trial.step.remote(index) for index in range(count // 2)]
    upwell.kill(trial, no_restart=False)
    for call in calls + [trial.step.remote(index) for index in range(count // 2, count)]:
        with contextlib.suppress(ActorUnavailableError):
            told.append(upwell.get(call))
    return {"told": told, "kept": upwell.get(sink.all.remote())}
