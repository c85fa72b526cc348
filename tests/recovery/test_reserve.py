"""Jobs whose replays differ, and which then go on from an output snapshot that was kept in reserve."""

import asyncio
import ctypes
import mmap
import os
import secrets
import socket
import socketserver
import subprocess
import sys
import threading
import time

import pytest

import upwell
from recovery.pauses import kill_paused, pause_once
from support import kill_process_of, unreplayable
from upwell import get, remote


def test_an_actor_that_keeps_a_connection_has_what_it_had_shown(on_cluster, tmp_path):
    @remote(max_concurrency=2)
    class Client:
        def __init__(self, address):
            self.connection, self.seen = socket.create_connection(address), []

        def draw(self):
            self.seen.append(unreplayable())
            return self.seen

    with socket.create_server(("127.0.0.1", 0)) as server:
        client = Client.remote(server.getsockname())
        shown = [get(client.draw.remote()) for _ in range(3)][-1]
        kill_process_of(client, tmp_path)
        assert get(client.draw.remote())[:3] == shown


def open_fifo(folder):
    os.mkfifo(folder / "fifo")
    return os.open(folder / "fifo", os.O_RDWR)


def share_memory(_):
    """System V's, which is removed once no process has it."""
    libc = ctypes.CDLL(None)
    segment = libc.shmget(0, 4096, 0o600)
    return libc.shmat(segment, None, 0), libc.shmctl(segment, 0, None)


def open_terminal(_):
    return os.openpty()


def make_timer(_):
    return ctypes.CDLL(None).timer_create(time.CLOCK_MONOTONIC, None, ctypes.byref(ctypes.c_void_p()))


def delete_working_folder(folder):
    (folder / "gone").mkdir()
    os.chdir(folder / "gone")
    (folder / "gone").rmdir()


def start_child_with_timer(_):
    code = "import ctypes; ctypes.CDLL(None).timer_create(1, None, ctypes.byref(ctypes.c_void_p())); print(); input()"
    child = subprocess.Popen([sys.executable, "-uc", code], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    return child, child.stdout.readline()


def hide_from_forks(_):
    (memory := mmap.mmap(-1, 1 << 20, mmap.MAP_PRIVATE)).madvise(mmap.MADV_DONTFORK)
    return memory


def keep_client_waiting(_):
    server = socket.create_server(("127.0.0.1", 0))
    return server, socket.create_connection(server.getsockname()), subprocess.Popen(["sleep", "999"])


def queue_descriptor(_):
    socket.send_fds((pair := socket.socketpair())[0], [b"x"], [0])
    return pair, subprocess.Popen(["sleep", "999"])


THINGS = open_terminal, open_fifo, share_memory, make_timer, delete_working_folder, start_child_with_timer


@pytest.mark.parametrize("make", [*THINGS, hide_from_forks, keep_client_waiting, queue_descriptor])
def test_so_has_one_that_keeps_what_no_image_holds(on_cluster, tmp_path, make):
    @remote(max_concurrency=2)
    class Console:
        def __init__(self):
            self.thing, self.seen = make(tmp_path), []

        def draw(self):
            self.seen.append(unreplayable())
            return self.seen

    console = Console.remote()
    shown = [get(console.draw.remote()) for _ in range(3)][-1]
    kill_process_of(console, tmp_path)
    assert get(console.draw.remote())[:3] == shown


@pytest.mark.parametrize("way", ["by_loop", "in_thread"])
def test_so_has_an_async_one_that_reads_a_stream_unrecorded(on_cluster, tmp_path, way):
    @remote
    class Reader:
        async def by_loop(self, address):
            self.connection = socket.create_connection(address)
            self.connection.setblocking(False)
            self.heard = await asyncio.get_running_loop().sock_recv(self.connection, 8)
            return self.heard

        async def in_thread(self, address):
            self.connection = socket.create_connection(address)
            self.heard = await asyncio.to_thread(self.connection.recv, 8)
            return self.heard

        async def tell(self):
            return self.heard

    class Greeter(socketserver.BaseRequestHandler):
        def handle(self):
            self.request.sendall(os.urandom(8))

    with socketserver.TCPServer(("127.0.0.1", 0), Greeter) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        heard = get(getattr(reader := Reader.remote(), way).remote(server.server_address))
        kill_process_of(reader, tmp_path)
        assert get(reader.tell.remote()) == heard
        server.shutdown()


@pytest.mark.parametrize(
    ("saves", "read"), [(None, time.time_ns), (True, secrets.token_hex), (None, secrets.token_hex)]
)
def test_lines_with_an_unrecorded_stamp_are_written_once(on_cluster, tmp_path, saves, read):
    @remote
    def write():
        with upwell.unrecorded(saves=saves):
            stamp = read()
        for number in range(4):
            with (tmp_path / "log").open("a") as log:
                print(number, stamp, file=log)
            if number == 1:
                pause_once(tmp_path)
        return stamp

    result = write.remote()
    kill_paused(tmp_path)
    assert [f"{number} {get(result)}" for number in range(4)] == (tmp_path / "log").read_text().splitlines()


def test_a_constructor_that_raises_in_a_replay_goes_on_from_the_reserve(on_cluster, tmp_path):
    @remote(max_concurrency=2)
    class Client:
        def __init__(self, address):
            self.connection, self.count = socket.create_connection(address), 0

        def add(self):
            self.count += 1
            return self.count

    with socket.create_server(("127.0.0.1", 0)) as server:
        client = Client.remote(server.getsockname())
        assert [get(client.add.remote()) for _ in range(3)] == [1, 2, 3]
        connection, _ = server.accept()
    with connection:
        kill_process_of(client, tmp_path)
        assert get(client.add.remote()) == 4
