"""Leaves work of every kind on a cluster, under the release that is about to be replaced."""

import ctypes
import hashlib
import json
import os
import sys
import time
from pathlib import Path

import upwell
from upwell.util import ActorPool
from upwell.util.queue import Queue

address, folder = sys.argv[1], Path(sys.argv[2])
upwell.init(address, namespace="kept")
PICKLE_EVERY_CALL = "every_call" if upwell.__version__ < "0.3" else "pickle_every_call"


def unreplayable():
    with upwell.unrecorded():
        return time.time_ns()


def stay_until_upgraded(name):
    with upwell.unrecorded():
        (folder / f"{name}.began").touch()
        while not (folder / "upgraded").exists():
            time.sleep(0.02)


class Notes:
    def __init__(self, *notes):
        self.notes = list(notes)

    def add(self, note):
        self.notes.append(note)

    def read(self):
        return self.notes


class Pickled(Notes):
    def __init__(self, others):
        self.file = open(folder / "lines")  # noqa: SIM115
        super().__init__(self.file.readline())
        self.others, self.ref, self.tags = others, upwell.put("held"), {"a", "b"}

    def read(self):
        return self.notes, self.file.readline(), upwell.get([self.ref, self.others.read.remote()]), self.tags


class Imaged:
    """Its state is in C, and no replay could make it again."""

    def __init__(self):
        self.hash, self.buffer = hashlib.sha256(), ctypes.create_string_buffer(8)

    def draw(self):
        ctypes.CDLL(None).getrandom(self.buffer, 8, 0)
        self.hash.update(self.buffer.raw)
        return self.buffer.raw

    def eat(self, food):
        self.hash.update(food)

    def read(self):
        return self.hash.hexdigest()

    def import_late(self):
        assert "upwell.util.debug" not in sys.modules or "upwell.util.executor" not in sys.modules
        from upwell.util import executor

        with executor.Executor() as pool:
            return pool.submit(abs, -3).result(), getattr(executor, "RELEASE", "old")


@upwell.remote(num_cpus=0, on_divergence="warn")
def in_mid_run(notes, queue):
    """Its calls differ when it is run again, so only their sites tell that they have been made."""
    drawn = time.time(), os.urandom(4).hex()
    upwell.get(notes.add.remote(drawn))
    upwell.get(notes.add.remote(unreplayable()))
    upwell.get(notes.add.remote_many([unreplayable()]))
    upwell.get(notes.add._remote([unreplayable()]))
    list(ActorPool([notes]).map(lambda actor, note: actor.add.remote(note), [unreplayable()]))
    upwell.get(
        upwell.remote(num_cpus=0)(lambda actor, it: upwell.get(actor.add.remote(it))).remote(notes, unreplayable())
    )
    queue.put(unreplayable())
    stay_until_upgraded("task")
    upwell.get(notes.add.remote("after"))
    return drawn, queue.qsize()


def detached(name, cls, *args, **options):
    return upwell.remote(cls).options(name=name, lifetime="detached", num_cpus=0, **options).remote(*args)


(folder / "lines").write_text("first\nsecond\n")
constructed = detached("constructed", Notes, "made")
pickled = detached("pickled", Pickled, constructed, checkpoint=PICKLE_EVERY_CALL)
imaged = detached("imaged", Imaged, checkpoint="snapshot")
of_task, of_script = detached("of task", Notes), detached("of script", Notes)
upwell.get([constructed.add.remote("called"), pickled.add.remote("called")])

eaten = hashlib.sha256()
for _ in range(3):  # Its fallback can hold none of these.
    upwell.get(imaged.eat.remote(food := os.urandom(9 << 20)))
    eaten.update(food)
    eaten.update(upwell.get(imaged.draw.remote()))
assert upwell.get(imaged.read.remote()) == eaten.hexdigest()

failed = upwell.remote(max_retries=0)(lambda: 1 / 0).remote()
refs = [upwell.put({"small": 1}), upwell.put(bytes(range(256)) * 8192), failed]
refs.append(in_mid_run.remote(of_task, Queue(actor_options={"lifetime": "detached", "num_cpus": 0})))
upwell.wait([failed])
upwell.get(detached("holder", Notes, *[[ref] for ref in refs]).read.remote())
while not (folder / "task.began").exists():
    time.sleep(0.02)
print(json.dumps(eaten.hexdigest()))
