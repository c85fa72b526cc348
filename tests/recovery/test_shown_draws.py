"""A draw that has been shown stands, though its worker is killed as soon as it is seen.

Each case has one source and one channel, since a wait for a save in one would hide a leak in the next.
"""

import asyncio
import contextlib
import ctypes
import logging
import mmap
import os
import random
import re
import secrets
import signal
import socket
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import upwell
from support import PATIENCE_S, until

SOURCES = {"entropy": lambda: secrets.randbits(40), "generator": lambda: random.getrandbits(40)}
CALLS_FOR_TURNS = 120
HEAD_START_S = 0.3
"""For the test to learn a task's PID."""
SPINS = 15_000_000
"""They keep a step open for a moment, in which it reads nothing and so sends nothing."""


def by_name(folder, _address):
    return lambda text: (folder / text).write_bytes(b"")


def by_native_name(folder, _address):
    return lambda text: ctypes.CDLL(None).creat(bytes(folder / text), 0o600)


def by_folder(folder, _address):
    return lambda text: (folder / text).mkdir()


def by_contents(folder, _address):
    return (folder / "new").write_text


def by_log(folder, _address):
    def show(text):
        handler.handle(logging.makeLogRecord({"msg": text}))

    handler = logging.FileHandler(folder / "log")
    for _ in range(4):  # From then on its appends are deferred.
        show("")
    return show


def by_map(folder, _address):
    memory = mmap.mmap(os.open(folder / "old", os.O_RDWR), 0)
    return lambda text: memory.write(text.encode())


def by_command(folder, _address):
    return lambda text: subprocess.run(["touch", folder / text], check=True)


def by_datagram(_folder, address):
    sender = socket.socket(type=socket.SOCK_DGRAM)
    return lambda text: sender.sendto(text.encode(), address)


CHANNELS = by_name, by_native_name, by_folder, by_contents, by_log, by_map, by_command, by_datagram


@upwell.remote(num_cpus=0)
def nothing():
    pass


class Subject:
    def __init__(self, source, channel, folder, address):
        self.source, self.channel, self.folder, self.address = source, channel, folder, address

    def prepare(self):
        self.show = self.channel(self.folder, self.address)
        random.random()
        upwell.get(nothing.remote())
        return os.getpid()

    def draw(self):
        self.drawn = SOURCES[self.source]()
        self.show(f"@{self.drawn}@")
        for _ in range(SPINS):
            pass

    def start(self):
        self.draw()

    def finish(self):
        return self.drawn


class AsyncSubject(Subject):
    async def start(self):
        await asyncio.sleep(0.01)
        self.draw()

    async def finish(self):
        return self.drawn


class WithThread(Subject):
    def start(self):
        self.thread = threading.Timer(0.05, self.draw)
        self.thread.start()

    def finish(self):
        self.thread.join()
        return self.drawn


class WithCoroutine(AsyncSubject):
    async def start(self):
        self.task = asyncio.create_task(super().start())

    async def finish(self):
        await self.task
        return self.drawn


@upwell.remote(num_cpus=0)
class Mailbox:
    def put(self, pid):
        self.pid = pid

    def get(self):
        return getattr(self, "pid", None)


def plain_task(subject, mailbox):
    upwell.get(mailbox.put.remote(subject.prepare()))
    time.sleep(HEAD_START_S)
    subject.draw()
    return subject.drawn


def task_with_turns(subject, mailbox):
    upwell.get(mailbox.put.remote(subject.prepare()))
    with ThreadPoolExecutor(2) as pool:
        list(pool.map(lambda _: (upwell.get(nothing.remote()), time.sleep(0.02)), range(CALLS_FOR_TURNS)))
        pool.submit(subject.draw).result()
    return subject.drawn


def begin(runner, *arguments):
    """Returns its worker's PID, and what gives the draw that has stood."""
    if not isinstance(runner, type):
        result = upwell.remote(num_cpus=0)(runner).remote(Subject(*arguments), mailbox := Mailbox.remote())
        return until(lambda: upwell.get(mailbox.get.remote())), lambda: upwell.get(result)
    actor = upwell.remote(num_cpus=0)(runner).remote(*arguments)
    pid, started = upwell.get(actor.prepare.remote()), actor.start.remote()
    return pid, lambda: upwell.get(started) or upwell.get(actor.finish.remote())


@pytest.mark.program(seconds=5)
@pytest.mark.parametrize("channel", CHANNELS)
@pytest.mark.parametrize("source", SOURCES)
@pytest.mark.parametrize("runner", [plain_task, task_with_turns, Subject, AsyncSubject, WithThread, WithCoroutine])
def test_no_other_draw_is_shown_or_returned(on_cluster, tmp_path, runner, source, channel):
    def look():
        with contextlib.suppress(BlockingIOError):
            while True:
                texts.add(server.recv(100).decode())
        for path in tmp_path.iterdir():
            with contextlib.suppress(OSError):
                texts.update([path.name, path.read_text() if path.is_file() else ""])
        return {int(number) for text in texts for number in re.findall(r"@(\d+)@", text)}

    (tmp_path / "old").write_text(" " * 64)
    with socket.socket(type=socket.SOCK_DGRAM | socket.SOCK_NONBLOCK) as server:
        server.bind(("127.0.0.1", 0))
        texts, end_s = set(), time.monotonic() + PATIENCE_S
        pid, drawn = begin(runner, source, channel, tmp_path, server.getsockname())
        while not look():  # `until` would leave time for a save.
            assert time.monotonic() < end_s
            time.sleep(0.001)
        os.kill(pid, signal.SIGKILL)
        assert {drawn()} == look()
