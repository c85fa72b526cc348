"""What native code has drawn is saved before it changes the outside by that, so a recovery makes no second change."""

import ctypes
import os
import socket
import time
from pathlib import Path

import pytest

import upwell
from support import here, on_node, until

SOURCES = ["entropy", "clock", "device"]
KINDS = ["folder", "file", "command"]
SYS_ACCESS = 21


def at_once(native, folder):
    native.change(None)


def by_python(native, folder):
    os.mkdir(folder / str(native.draw()))


def by_pythons_file(native, folder):
    (folder / str(native.draw())).write_text("x")


def by_a_fork(native, folder):
    path = bytes(folder / str(native.draw()))
    if not (child := os.fork()):
        os._exit(abs(ctypes.CDLL(None).mkdir(path, 0o700)))
    os.waitpid(child, 0)


def in_thread(native, folder):
    native.change_in_thread()


def in_handler_of_sleeper(native, folder):
    native.change_in_handler()
    while not native.outcome_of_change():
        time.sleep(0.2)


def in_handler_of_interpreter(native, folder):
    native.change_in_handler()
    while not native.outcome_of_change():
        for _ in range(20000):
            bytes(1000), time.time()


def in_handler_of_engine(native, folder):
    native.change_in_handler()
    while not native.outcome_of_change():
        upwell.get(upwell.remote(lambda: time.sleep(0.2)).remote())


@upwell.remote
def change(library, folder, source, kind, act):
    native = ctypes.CDLL(library)
    native.prepare_change(bytes(folder / "made"), SOURCES.index(source), KINDS.index(kind))
    act(native, folder / "made")
    while native.raw(SYS_ACCESS, bytes(folder / "go/."), 0, 0):
        time.sleep(0.02)
    return native.outcome_of_change() >= 0


@pytest.mark.parametrize(
    ("source", "kind", "act"),
    [
        ("entropy", "file", at_once),
        ("entropy", "command", at_once),
        ("entropy", "folder", by_python),
        ("entropy", "folder", by_a_fork),
        ("entropy", "file", by_pythons_file),
        ("device", "file", at_once),
        ("clock", "command", at_once),
        ("clock", "file", in_thread),
        ("entropy", "folder", in_handler_of_sleeper),
        ("clock", "folder", in_handler_of_interpreter),
        ("entropy", "file", in_handler_of_engine),
    ],
)
def test_a_change_by_what_was_drawn_is_made_once(testbed, library, folder, source, kind, act):
    (made := folder / "made").mkdir()
    node = next(it["id"] for it in testbed.cluster.nodes() if it["id"] != here())
    result = change.options(**on_node(node, soft=True)).remote(library, folder, source, kind, act)
    first = until(lambda: os.listdir(made))
    testbed.kill_node(node)
    (folder / "go").mkdir()
    assert upwell.get(result, timeout=90) and os.listdir(made) == first


def test_so_is_one_by_a_call_that_had_replied_if_its_output_snapshot_is_in_reserve(testbed, library, folder):
    @upwell.remote(max_concurrency=2)
    class Maker:
        def make(self, address):
            self.connection = socket.create_connection(address)
            by_python(ctypes.CDLL(library), made)

        def ping(self):
            return True

    (made := folder / "made").mkdir()
    with socket.create_server(("127.0.0.1", 0)) as server:
        upwell.get((maker := Maker.remote()).make.remote(server.getsockname()))
        first = os.listdir(made)
        testbed.kill_worker_of("Maker")
        assert upwell.get(maker.ping.remote()) and os.listdir(made) == first
    testbed.warnings()  # Its connection was under way.


def test_one_print_after_a_draw_does_not_slow_the_later_replies(testbed):
    @upwell.remote
    class Seeded:
        def __init__(self):
            ctypes.CDLL(None).getrandom(seed := ctypes.create_string_buffer(8), 8, 0)
            print(seed.raw.hex())

        def threads(self):
            return [it.read_text().strip() for it in Path("/proc/self/task").glob("*/comm")]

    assert "upwell-cuts" not in upwell.get(Seeded.remote().threads.remote())
