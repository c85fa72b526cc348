"""Jobs whose replays differ, and which then go on from a cut that was kept in reserve."""

import asyncio
import os
import socket
import socketserver
import threading
import time

import pytest

import upwell
from support import kill_process_of, unreplayable, until
from upwell import get, remote
from upwell._recording import _Unrecorded


def pause_once(folder):
    """Until the test has killed its worker. It is hidden as the engine's own reads are."""
    with _Unrecorded():
        if not (folder / "pid").is_symlink():
            (folder / "pid").symlink_to(str(os.getpid()))
        until((folder / "killed").exists)


def kill_paused(folder):
    until((folder / "pid").is_symlink)
    os.kill(int(os.readlink(folder / "pid")), 9)
    (folder / "killed").touch()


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


def test_so_has_one_that_keeps_a_terminal(on_cluster, tmp_path):
    @remote(max_concurrency=2)
    class Console:
        def __init__(self):
            self.terminal, self.seen = os.openpty(), []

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


@pytest.mark.parametrize(("saves", "read"), [(None, time.time_ns), (True, lambda: os.urandom(8).hex())])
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
