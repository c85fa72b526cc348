"""Programs that come back from images and savepoints, and that die while one is being written or restored.

Each returns what `ordinary` does, and whether it was restored from an image.
"""

import itertools
import random
import signal
import time
import uuid

import upwell
from chaos.clients.ordinary import Sink, die_once
from chaos.clients.programs import actor, task
from upwell._core.process import process

# A step is first looked at after a second, and an actor is first asked for a checkpoint after two and a half.
WORK_S = 3.5
OPTIONS = {"scheduling_strategy": "SPREAD", "runtime_env": {"env_vars": {"UPWELL_SNAPSHOT_INTERVAL_S": "0.5"}}}
LONGEST_WRITE_S = 0.1


class Saboteur:
    """Kills its process once while its second image is on its way, and once in the middle of being restored."""

    def __init__(self, marker):
        self.marker, self.images = marker, 0

    def before_snapshot(self):
        return []

    def after_snapshot(self, *, is_restored):
        self.images += 1
        if is_restored:
            die_once(restore_marker(self.marker))
        elif self.images == 2 and not self.marker.exists():
            self.marker.touch()
            signal.setitimer(signal.ITIMER_REAL, random.SystemRandom().uniform(0.001, LONGEST_WRITE_S))


def restore_marker(marker):
    return marker.with_name(f"{marker.name}-restoring")


def sabotage(marker):
    process.snapshot_hooks.append(saboteur := Saboteur(marker))
    return saboteur


def item(index):
    return f"{index} {time.time()} {random.random()} {uuid.uuid4()}"


def loop(sink, count, marker):
    saboteur, told = sabotage(marker), []
    for index in range(count):
        told.append(upwell.get(sink.add.remote(upwell.put(item(index)))))
        time.sleep(WORK_S / count)
    process.snapshot_hooks.remove(saboteur)
    signal.setitimer(signal.ITIMER_REAL, 0)
    return told


@actor
class Endless:
    def run(self, sink, count, marker):
        return loop(sink, count, marker)


@actor
class Marked:
    def run(self, sink, count, marker):
        told = []
        while len(told) < count:
            upwell.savepoint()
            told.append(upwell.get(sink.add.remote(upwell.put(item(len(told))))))
            time.sleep(WORK_S / count)
            if len(told) == count - 1:
                die_once(marker)
        return told


@actor
class Opaque:
    def __init__(self, sink, marker):
        self.sink, self.saboteur = sink, sabotage(marker)
        self.items = (item(index) for index in itertools.count())

    def step(self):
        return upwell.get(self.sink.add.remote(next(self.items)))


def step_opaque(sink, count, marker):
    opaque, replies = Opaque.options(**OPTIONS).remote(sink, marker), []
    for index in range(count):
        if index == count - 1:
            upwell.kill(opaque, no_restart=False)
        replies.append(opaque.step.remote())
        time.sleep(WORK_S / count)
    return upwell.get(replies)


long_task = task(loop)
KINDS = {
    "endless": lambda *args: upwell.get(Endless.options(**OPTIONS).remote().run.remote(*args)),
    "long-task": lambda *args: upwell.get(long_task.options(**OPTIONS).remote(*args)),
    "marked": lambda *args: upwell.get(Marked.options(**OPTIONS).remote().run.remote(*args)),
    "opaque": step_opaque,
}


def run(kind, count, marker):
    sink = Sink.options(scheduling_strategy="SPREAD").remote()
    told = KINDS[kind](sink, count, marker)
    return {"told": told, "kept": upwell.get(sink.all.remote()), "was_restored": restore_marker(marker).exists()}
