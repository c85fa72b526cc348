"""A command, a request or a conversation that was under way at a death is made again, and the driver is told.

With no retries it is not, and raises that its outcome is unknown.
"""

import asyncio
import contextlib
import http.client
import http.server
import socket
import socketserver
import sqlite3
import subprocess
import sys
import threading
import urllib.request
from pathlib import Path

import aiohttp
import httpx
import pytest
import requests

import upwell
from support import until
from upwell._native import Recorder
from upwell.exceptions import OutcomeUnknownError


def by_urllib(url, _folder):
    urllib.request.urlopen(url, b"move").read()


def by_httpx(url, _folder):
    httpx.post(url, content=b"move", timeout=60)


def by_aiohttp(url, _folder):
    async def post():
        async with aiohttp.ClientSession() as session, session.post(url, data=b"move") as response:
            await response.read()

    asyncio.run(post())


def by_aiohttp_and_name(url, folder):
    by_aiohttp(url.replace("127.0.0.1", "localhost"), folder)


def by_requests(url, _folder):
    requests.post(url, data=b"move", timeout=60)


def by_connecting_first(url, _folder):
    with contextlib.closing(http.client.HTTPConnection("127.0.0.1", httpx.URL(url).port)) as connection:
        connection.connect()
        connection.request("POST", "/", b"move")
        connection.getresponse().read()


def by_sqlite(_url, folder):
    def move():
        if Recorder.is_replaying():  # A replay calls it too, though the statement is not run.
            return
        with upwell.unrecorded(), open(folder / "moves", "a", buffering=1) as moves:
            print("move", file=moves)
            until((folder / "go").exists)

    with contextlib.closing(sqlite3.connect(folder / "orders", isolation_level=None)) as database:
        database.create_function("move", 0, move)
        database.execute("create table if not exists orders (sign)")
        database.execute("insert into orders values (move())")
    with upwell.unrecorded(), contextlib.closing(sqlite3.connect(folder / "orders")) as database:
        assert database.execute("select count(*) from orders").fetchone() == (1,)


def by_socket(url, _folder):
    with socket.create_connection(("127.0.0.1", httpx.URL(url).port)) as connection:
        connection.sendall(b"POST / HTTP/1.0\r\nContent-Length: 4\r\n\r\nmove")
        connection.recv(100)


def script_for(url):
    """What it did to a file would be done once."""
    return f"{sys.executable} -c 'import sys, urllib.request as it; it.urlopen(sys.argv[1], bytes(4))' '{url}'"


def by_run(url, _folder):
    subprocess.run(script_for(url), shell=True)


def by_popen(url, _folder):
    subprocess.Popen(["sh", "-c", script_for(url)]).wait()


WAYS = [by_urllib, by_httpx, by_aiohttp, by_aiohttp_and_name, by_requests, by_connecting_first]
WAYS += [by_socket, by_run, by_popen, by_sqlite]


@pytest.fixture
def robot(folder):
    """Notes each order at once, and answers when the test lets it."""

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            self.rfile.read(4)
            with open(folder / "moves", "a") as moves:
                print("move", file=moves)
            until((folder / "go").exists)
            self.wfile.write(b"HTTP/1.0 200 OK\r\nContent-Length: 0\r\n\r\n")

    (folder / "moves").touch()
    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), Handler) as server:
        server.handle_error = lambda *_: None
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield f"http://127.0.0.1:{server.server_address[1]}/?token=secret"
        (folder / "go").touch()
        server.shutdown()


def kill_amid(testbed, name, folder):
    until((folder / "moves").read_text)
    testbed.kill_node_of(name)
    (folder / "go").touch()


def count_moves(folder):
    return len(Path(folder, "moves").read_text().split())


@pytest.mark.parametrize("way", WAYS)
def test_it_is_made_again_and_the_driver_is_told(testbed, folder, robot, way):
    task = upwell.remote(way).remote(robot, folder)
    kill_amid(testbed, way.__name__, folder)
    upwell.get(task)
    warning = testbed.warnings()[-1]
    assert count_moves(folder) == 2
    assert way.__name__ in warning and "may take effect twice" in warning and "secret" not in warning


@pytest.mark.parametrize("way", WAYS)
def test_with_no_retries_it_raises_instead(testbed, folder, robot, way):
    task = upwell.remote(max_retries=0)(way).remote(robot, folder)
    kill_amid(testbed, way.__name__, folder)
    with pytest.raises(OutcomeUnknownError):
        upwell.get(task)
    assert count_moves(folder) == 1


@pytest.mark.parametrize("is_set_on_call", [False, True])
def test_an_actor_whose_call_has_no_retries_can_catch_that_and_goes_on(testbed, folder, robot, is_set_on_call):
    class Pilot:
        orders = 0

        def move(self):
            self.orders += 1
            try:
                by_urllib(robot, folder)
            except OutcomeUnknownError:
                return self.orders, "unknown"
            return self.orders, "done"

    none = {"max_task_retries": 0}
    pilot = upwell.remote(Pilot).options(**{} if is_set_on_call else none).remote()
    call = pilot.move.options(**none if is_set_on_call else {}).remote()
    kill_amid(testbed, "Pilot", folder)
    assert upwell.get([call, pilot.move.remote()]) == [(1, "unknown"), (2, "done")]
    assert count_moves(folder) == 2


@pytest.mark.parametrize("way", WAYS)
def test_one_that_had_ended_is_neither_made_again_nor_mentioned(testbed, folder, robot, way):
    def work():
        way(robot, folder)
        socket.create_connection(("127.0.0.1", httpx.URL(robot).port)).close()
        upwell.get(upwell.put(None))
        with upwell.unrecorded():
            (folder / "there").touch()
            until((folder / "on").exists)

    (folder / "go").touch()
    task = upwell.remote(max_retries=0)(work).remote()
    until((folder / "there").exists)
    testbed.kill_node_of("work")
    (folder / "on").touch()
    upwell.get(task)
    assert count_moves(folder) == 1
