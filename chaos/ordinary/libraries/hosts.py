"""The tasks and actors in which a workload can run, and how a driver takes each through its faults."""

import asyncio
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from itertools import count
from pathlib import Path

import upwell as ray
from chaos.ordinary.cluster import Fault
from chaos.ordinary.libraries.workload import Workload
from chaos.ordinary.long_runs import Monitor
from chaos.ordinary.trial import Trial

STEP_S = 0.04
Make = Callable[[], Workload]
Plan = Callable[[str], list[Fault]]
Outcome = tuple[list, object]
"""What each step gave, and what `finish` gave."""


@ray.remote
class PlainHost:
    def __init__(self, make: Make) -> None:
        self.workload = make()

    def step(self, number: int) -> object:
        reply = self.workload.step(number)
        time.sleep(STEP_S)
        return reply

    def finish(self) -> object:
        return self.workload.finish()


@ray.remote
class AsyncHost:
    def __init__(self, make: Make) -> None:
        self.workload = make()

    async def step(self, number: int) -> object:
        reply = self.workload.step(number)
        await asyncio.sleep(3 * STEP_S)
        return reply

    async def finish(self) -> object:
        return self.workload.finish()


@ray.remote(max_concurrency=4)
class ThreadedHost:
    def __init__(self, make: Make) -> None:
        self.workload, self.next, self.turn = make(), 0, threading.Condition()

    def step(self, number: int) -> object:
        with self.turn:
            self.turn.wait_for(lambda: self.next == number)
            reply = self.workload.step(number)
            self.next += 1
            self.turn.notify_all()
        time.sleep(3 * STEP_S)
        return reply

    def finish(self) -> object:
        return self.workload.finish()


@ray.remote
def reporting_host(make: Make, monitor: ray.actor.ActorHandle) -> object:
    workload = make()
    for number in count():
        reply = workload.step(number)
        time.sleep(STEP_S)
        if not ray.get(monitor.report.remote(reply)):
            return workload.finish()


@ray.remote
def yielding_host(make: Make, stop: Path):
    workload = make()
    for number in count():
        reply = workload.step(number)
        time.sleep(STEP_S)
        yield reply
        if stop.exists():
            break
    yield workload.finish()


def _drive_actor(host: ray.actor.ActorClass, name: str, trial: Trial, make: Make, plan: Plan, gap: int) -> Outcome:
    actor = host.remote(make)
    return trial.drive(actor.step.remote, *plan(name), gap=gap), trial.get(actor.finish.remote())


def _drive_task(trial: Trial, make: Make, plan: Plan, gap: int) -> Outcome:
    monitor = Monitor.remote()
    task = reporting_host.remote(make, monitor)
    for fault in [*plan("reporting_host"), None]:
        goal = trial.get(monitor.size.remote()) + gap
        trial.wait_until(lambda goal=goal: ray.wait([task], timeout=0)[0] or trial.get(monitor.size.remote()) >= goal)
        if ray.wait([task], timeout=0)[0]:
            trial.get(task)
        if fault:
            trial.strike(fault)
    monitor.stop.remote()
    kept = trial.get(task)
    return trial.get(monitor.read.remote()), kept


def _drive_generator(trial: Trial, make: Make, plan: Plan, gap: int) -> Outcome:
    stop, items = trial.folder / "stop", []

    def read() -> None:
        for ref in yielding_host.remote(make, stop):
            items.append(ray.get(ref))

    reading = ThreadPoolExecutor(1).submit(read)
    for fault in [*plan("yielding_host"), None]:
        goal = len(items) + gap
        trial.wait_until(lambda goal=goal: reading.done() or len(items) >= goal)
        if reading.done():
            reading.result()
        if fault:
            trial.strike(fault)
    stop.touch()
    trial.wait_until(reading.done)
    reading.result()
    return items[:-1], items[-1]


DRIVERS: dict[str, Callable[[Trial, Make, Plan, int], Outcome]] = {
    "actor": partial(_drive_actor, PlainHost, "PlainHost"),
    "async": partial(_drive_actor, AsyncHost, "AsyncHost"),
    "threaded": partial(_drive_actor, ThreadedHost, "ThreadedHost"),
    "task": _drive_task,
    "generator": _drive_generator,
}
