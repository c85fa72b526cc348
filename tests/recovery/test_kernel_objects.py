"""What the kernel keeps for an actor still works once that has gone on from an output snapshot."""

import ctypes
import fcntl
import multiprocessing
import os
import struct
import threading

import pytest

from support import kill_process_of, unreplayable
from upwell import get, remote


class Timer:
    """It is the process's third, since the kernel numbers them."""

    def __init__(self, _folder):
        self.libc, self.timer, self.rang = ctypes.CDLL(None), ctypes.c_void_p(), threading.Event()
        for _ in range(2):
            self.libc.timer_create(1, None, ctypes.byref(self.timer))
            self.libc.timer_delete(self.timer)
        assert self.libc.timer_create(1, self.event(), ctypes.byref(self.timer)) == 0
        self.libc.timer_settime(self.timer, 0, struct.pack("4q", 0, 0, 1000, 0), None)

    def event(self):
        return struct.pack("qii48x", 0, 0, 1)  # SIGEV_NONE

    def works(self):
        self.libc.timer_gettime(self.timer, left := (ctypes.c_long * 4)())
        return 0 < left[2] < 1000


class TimerWithThread(Timer):
    def event(self):
        self.callback = ctypes.CFUNCTYPE(None, ctypes.c_void_p)(lambda _: self.rang.set())
        return struct.pack("qiiq40x", 0, 0, 2, ctypes.cast(self.callback, ctypes.c_void_p).value)  # SIGEV_THREAD

    def works(self):
        was_running = super().works()
        self.libc.timer_settime(self.timer, 0, struct.pack("4q", 0, 0, 0, 1), None)
        return was_running and self.rang.wait(30)


class Fifo:
    def __init__(self, folder):
        os.mkfifo(path := folder / "fifo")
        self.path, self.reader = path, os.open(path, os.O_RDONLY | os.O_NONBLOCK)

    def works(self):
        os.write(writer := os.open(self.path, os.O_WRONLY | os.O_NONBLOCK), b"order")
        os.close(writer)
        return os.read(self.reader, 9) == b"order"


class SegmentWithChild:
    """System V's."""

    def __init__(self, _folder):
        libc = ctypes.CDLL(None)
        libc.shmat.restype = ctypes.POINTER(ctypes.c_long)
        self.count = libc.shmat(segment := libc.shmget(0, 4096, 0o600), None, 0)
        libc.shmctl(segment, 0, None)
        self.count[0] = 40
        self.near, far = multiprocessing.Pipe()
        multiprocessing.get_context("fork").Process(target=self.serve, args=[far], daemon=True).start()

    def serve(self, far):
        while far.recv():
            self.count[0] += 1
            far.send(True)

    def works(self):
        self.count[0] += 1
        self.near.send(True)
        return self.near.recv() and self.count[0] == 42


class LockedScratch:
    def __init__(self, _folder):
        self.libc = ctypes.CDLL(None)
        self.file = self.libc.memfd_create(b"scratch", 0)
        self.libc.write(self.file, b"kept", 4)
        self.libc.flock(self.file, fcntl.LOCK_EX)

    def works(self):
        return os.pread(self.file, 9, 0) == b"kept"


@pytest.mark.parametrize("kind", [Timer, TimerWithThread, Fifo, SegmentWithChild, LockedScratch])
def test_it_works_after_a_recovery(on_cluster, tmp_path, kind):
    @remote(max_concurrency=2)
    class Holder:
        def __init__(self):
            self.thing, self.seen = kind(tmp_path), []

        def draw(self):
            self.seen.append(unreplayable())
            return self.seen

        def works(self):
            return self.thing.works()

    holder = Holder.remote()
    shown = [get(holder.draw.remote()) for _ in range(3)][-1]
    for _ in range(2):
        kill_process_of(holder, tmp_path)
        assert get(holder.draw.remote())[:3] == shown
    assert get(holder.works.remote())
