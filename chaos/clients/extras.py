"""Generators, cancellation and actors whose calls overlap: the programs, and what a client does with them.

A stream or a round of cancellations is one operation, whose record has all that the checker needs.
"""

import asyncio
import random
import threading
import time
import uuid

import upwell
from chaos.clients.ordinary import die_once
from chaos.clients.programs import Ledger, actor, digest, make, noise, noisy_task, seeded, summary, task
from upwell.exceptions import RayError

# Longer than any storm, so a task that ends by itself was never cancelled.
LINGER_S = 150


def _items(name, size, length, marker, run):
    for index in range(length):
        time.sleep(0.02)
        if marker and index == length // 2:
            die_once(marker)
        yield make(name, digest(name, run, index), size, run=run)


@task
def stream(source, *plan):
    yield from _items(*plan, "seeded" if source == "seeded" else f"{uuid.uuid4()} {time.time()} {random.random()}")


@noisy_task
def noisy_stream(_source, *plan):
    """A function of its own, since a warning names only the function, and `stream` must earn none."""
    yield from _items(*plan, noise())


@task
def linger(depth):
    return upwell.get(linger.options(num_cpus=0).remote(depth - 1)) if depth else time.sleep(LINGER_S)


@actor
class AsyncLedger(Ledger.__ray_actor_class__):
    """Its calls take effect in an order that depends on how soon other machines answer."""

    async def apply(self, caller, step, action):
        await asyncio.sleep(random.random() / 50)
        await seeded.options(scheduling_strategy="SPREAD").remote(caller, 0, 0.002)
        return super().apply(caller, step, action)


@actor
class ThreadedLedger(Ledger.__ray_actor_class__):
    """Its generator keeps it from being checkpointed, so it is always replayed from the start."""

    def __init__(self):
        super().__init__()
        self.lock, self.obstacle = threading.Lock(), (_ for _ in ())

    def apply(self, caller, step, action):
        with self.lock:
            return super().apply(caller, step, action)


def outcome(ref):
    try:
        value = upwell.get(ref)
    except RayError as error:
        return {"error": type(error).__name__}
    return {"value": summary(value) if isinstance(value, dict) else value}


def read_stream(marker, name, size, length, source, backpressure):
    """Each ref is read as it comes, and again at the end. With a marker, the task dies half way."""
    options = {"scheduling_strategy": "SPREAD", "_generator_backpressure_num_objects": backpressure}
    send = (noisy_stream if source == "noise" else stream).options(**options).remote
    read = [(ref, outcome(ref)) for ref in send(source, name, size, length, marker)]
    return {"first": [first for _, first in read], "again": [outcome(ref) for ref, _ in read]}


def cancel_tasks(pause_s, force):
    parent = linger.options(scheduling_strategy="SPREAD", num_cpus=0).remote(1)
    time.sleep(pause_s)
    upwell.cancel(parent, force=force)
    return outcome(parent)


def cancel_calls(name, cancelled):
    """`cancelled` says, for each call, whether it is."""
    ledger = Ledger.options(scheduling_strategy="SPREAD").remote()
    with upwell.batch():
        calls = [ledger.apply.remote(name, step, "a") for step in range(len(cancelled))]
        for call, is_cancelled in zip(calls, cancelled, strict=True):
            if is_cancelled:
                upwell.cancel(call)
    return {"replies": list(map(outcome, calls)), "entries": upwell.get(ledger.history.remote())}
