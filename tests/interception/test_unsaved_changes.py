"""A task or actor that can have no output snapshot raises before it repeats a change that nothing records."""

import ctypes
import os
import time
from multiprocessing import shared_memory

import numpy as np
import pytest

import upwell
from support import attempt, here, on_node, until
from upwell.exceptions import NondeterminismError


def append_in_native_thread(path):
    library, thread = ctypes.CDLL(None), ctypes.c_ulong()
    library.fopen.restype = ctypes.c_void_p
    file = ctypes.c_void_p(library.fopen(bytes(path), b"a"))
    library.fputs(b"line\n", file)
    library.pthread_create(ctypes.byref(thread), None, library.fclose, file)
    library.pthread_join(thread, None)


def store_to_native_map(path):
    library = ctypes.CDLL(None)
    library.mmap.restype = ctypes.POINTER(ctypes.c_uint8)
    library.mmap(None, 1, 3, 1, library.open(bytes(path), os.O_RDWR), ctypes.c_long(0))[0] += 1


def store_to_large_map(path):
    np.memmap(path)[0] += 1


def change(act, path):
    act(path)
    attempt(path.with_name("reached"))
    while not path.with_name("go").exists():
        time.sleep(0.05)


@upwell.remote(max_concurrency=2)
class Threaded:
    def change(self, *args):
        change(*args)


@pytest.fixture
def testbed(idle_testbed, monkeypatch):
    monkeypatch.setenv("UPWELL_SNAPSHOT_INTERVAL_S", "off")
    idle_testbed.start()
    return idle_testbed


@pytest.mark.parametrize(
    ("is_actor", "act"),
    [
        (False, append_in_native_thread),
        (False, store_to_native_map),
        (True, append_in_native_thread),
        (True, store_to_large_map),
    ],
)
@pytest.mark.parametrize("on_divergence", [None, "warn"])
def test_a_change_that_would_be_repeated_raises_or_is_warned_of(testbed, folder, is_actor, act, on_divergence):
    (path := folder / "data").touch()
    os.truncate(path, 40 << 20)
    node = next(it["id"] for it in testbed.cluster.nodes() if it["id"] != here())
    there = on_node(node, soft=True) | {"on_divergence": on_divergence}
    changer = Threaded.options(**there).remote().change if is_actor else upwell.remote(change).options(**there)
    result = changer.remote(act, path)
    until((folder / "reached").exists)
    testbed.kill_node(node)
    before = path.read_bytes()
    (folder / "go").touch()
    if on_divergence:
        upwell.get(result, timeout=90)
        until(lambda: any(f"{path}. It may make some of them twice" in it for it in testbed.warnings()))
        return
    with pytest.raises(NondeterminismError, match=f"changes to {path} that it had made before"):
        upwell.get(result, timeout=90)
    assert path.read_bytes() == before and testbed.warnings()
    if is_actor:
        upwell.get(changer.remote(id, path), timeout=90)


def test_the_maker_of_shared_memory_says_that_it_cannot_save_what_others_store(testbed):
    @upwell.remote
    class Maker:
        def make(self):
            self.segment = shared_memory.SharedMemory(create=True, size=8)
            return self.segment.name

        def remove(self):
            self.segment.unlink()

    @upwell.remote
    def store(name):
        (segment := shared_memory.SharedMemory(name)).buf[0] = 1
        segment.close()

    maker = Maker.options(**on_node(here())).remote()
    upwell.get(store.options(**on_node(here())).remote(maker.make.remote()))
    until(lambda: any("shared memory, to which others store" in it for it in testbed.warnings()))
    upwell.get(maker.remove.remote())
