"""Programs that show three keys which no replay would draw again, in every way that `Program` can choose."""

import asyncio
import ctypes
import itertools
import multiprocessing
import os
import socket
import sqlite3
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from typing import NamedTuple

import upwell
from recovery.pauses import pause_once

KEYS = 3


def from_entropy():
    ctypes.CDLL(None).getentropy(key := ctypes.create_string_buffer(6), 6)
    return key.raw.hex()


def from_device():
    libc = ctypes.CDLL(None)
    libc.read(device := libc.open(b"/dev/urandom", 0), key := ctypes.create_string_buffer(6), 6)
    libc.close(device)
    return key.raw.hex()


def from_address():
    return f"{id(bytearray(1000)):x}"


def from_race():
    counter, is_over = itertools.count(), []
    (racer := threading.Thread(target=lambda: any(is_over for _ in counter))).start()
    time.sleep(0.01)
    is_over.append(True)
    racer.join()
    return str(next(counter))


@upwell.unrecorded(saves=True)
def from_unrecorded():
    return os.urandom(6).hex()


@upwell.remote(num_cpus=0)
class Ledger:
    def __init__(self):
        self.keys = []

    def add(self, *keys):
        self.keys += keys
        return self.keys


def append(folder, key):
    with open(folder / "log", "a") as file:
        print(key, file=file)


def query(folder, statement, *values):
    with closing(sqlite3.connect(folder / "rows")) as connection, connection:
        connection.execute("create table if not exists keys (key)")
        return [key for (key,) in connection.execute(statement, values)]


def lines(folder, _):
    return (folder / "log").read_text().split()


def names(folder, _):
    return os.listdir(folder)


def told(_, ledger):
    return upwell.get(ledger.add.remote())


# How each shows a key, and how to find all that it has shown.
OUTPUTS = {
    "call": (lambda _, ledger, key: upwell.get(ledger.add.remote(key)), told),
    "put": (lambda _, ledger, key: upwell.get(ledger.add.remote(upwell.put(key))), told),
    "append": (lambda folder, _, key: append(folder, key), lines),
    "file": (lambda folder, _, key: (folder / key).write_text(key), names),
    "folder": (lambda folder, _, key: os.mkdir(folder / key), names),
    "native": (lambda folder, _, key: ctypes.CDLL(None).mkdir(bytes(folder / key), 0o700), names),
    "command": (lambda folder, _, key: subprocess.run(["sh", "-c", 'echo $1 >> "$0"', folder / "log", key]), lines),
    "row": (
        lambda folder, _, key: query(folder, "insert into keys values (?)", key),
        lambda folder, _: query(folder, "select key from keys"),
    ),
}
SOURCES = {it.__name__[5:]: it for it in (from_entropy, from_device, from_address, from_race, from_unrecorded)}
# For a task, and for an actor.
OPTIONS = {
    "default": ({}, {}),
    "no_retries": ({"max_retries": 0}, {"max_restarts": 0, "max_task_retries": 0}),
    "fail": ({"on_divergence": "fail"},) * 2,
    "warn": ({"on_divergence": "warn"},) * 2,
    "other": ({"retry_exceptions": True}, {"checkpoint": "snapshot"}),
}
RUNNERS = "task", "generator", "threads", "coroutines", "actor", "threaded_actor", "async_actor", "script", "child"


class Program(NamedTuple):
    runner: str
    option: str
    source: str
    output: str
    moment: str
    """It pauses, to be killed, just before or after it shows its second key."""

    def is_possible(self):
        has_cluster = self.runner != "child" or OUTPUTS[self.output][1] is not told
        return has_cluster and (self.runner != "script" or self.option == "default")

    def step(self, folder, ledger, number, server=None):
        """A connection to a `server` is left open, so that a replay is tried before any snapshot."""
        if server:
            socket.create_connection(server).detach()
        key = f"{number}-{SOURCES[self.source]()}"
        if (number, self.moment) == (1, "before"):
            pause_once(folder)
        OUTPUTS[self.output][0](folder / "shown", ledger, key)
        if (number, self.moment) == (1, "after"):
            pause_once(folder)
        return key

    def shown(self, folder, ledger):
        return sorted(OUTPUTS[self.output][1](folder / "shown", ledger))


def in_turn(step):
    return [step(number) for number in range(KEYS)]


def generate(step):
    yield from map(step, range(KEYS))


def in_threads(step):
    with ThreadPoolExecutor(2) as pool:
        return list(pool.map(step, range(KEYS)))


def in_coroutines(step):
    async def one(number):
        await asyncio.sleep(0.01 * number)
        return step(number)

    async def gather():
        return await asyncio.gather(*map(one, range(KEYS)))

    return asyncio.run(gather())


def in_child(step):
    here, there = multiprocessing.Pipe()
    (child := multiprocessing.get_context("fork").Process(target=lambda: there.send(in_turn(step)))).start()
    keys = here.recv()
    child.join()
    return keys


class Stepper:
    def __init__(self):
        self.keys = []

    def step(self, step, number):
        self.keys.append(step(number))
        return self.keys[:]


class AsyncStepper(Stepper):
    async def step(self, step, number):
        return Stepper.step(self, step, number)


TASKS = {"task": in_turn, "generator": generate, "threads": in_threads, "coroutines": in_coroutines, "child": in_child}


def everything():
    programs = itertools.starmap(Program, itertools.product(RUNNERS, OPTIONS, SOURCES, OUTPUTS, ["before", "after"]))
    return [it for it in programs if it.is_possible()]


def covering_pairs():
    """Few programs, among which any two choices that can go together do."""
    pairs = {it: set(itertools.combinations(it, 2)) for it in everything()}
    left, chosen = set().union(*pairs.values()), []
    while left:
        chosen.append(max(pairs, key=lambda it: len(pairs[it] & left)))
        left -= pairs[chosen[-1]]
    return chosen
