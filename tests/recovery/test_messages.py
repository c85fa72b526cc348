"""Datagrams that have been answered, and requests that hold what is not recorded, are sent once."""

import asyncio
import concurrent.futures
import contextlib
import ctypes
import functools
import http.client
import http.server
import json
import select
import socket
import socketserver
import threading
import time
import zlib

import httpx
import numpy as np
import pytest

import upwell
from support import until
from upwell.exceptions import NondeterminismError, OutcomeUnknownError


class Echo(socketserver.BaseRequestHandler):
    def handle(self):
        self.server.heard.append(self.request[0])
        self.request[1].sendto(self.request[0], self.client_address)


class Orders(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def do_POST(self):
        self.server.heard.append(self.rfile.read(int(self.headers["Content-Length"])))
        self.wfile.write(b"HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n")


@contextlib.contextmanager
def serving(kind, handler):
    with kind(("127.0.0.1", 0), handler) as server:
        server.heard = []
        threading.Thread(target=server.serve_forever, args=[0.02], daemon=True).start()
        yield server
        server.shutdown()


def talk(work, address, folder):
    with contextlib.ExitStack() as kept_open:
        said = work(address, kept_open)
        (folder / "said").mkdir()
        while not (folder / "go").exists():
            time.sleep(0.02)
        return said


@upwell.remote
class Talker:
    def talk(self, *arguments):
        return talk(*arguments)


def through_a_death(testbed, folder, kind, work, address, **options):
    function = upwell.remote(talk).options(**options) if kind == "talk" else Talker.remote().talk
    result = function.remote(work, address, folder)
    until((folder / "said").exists)
    testbed.kill_node_of(kind)
    (folder / "go").touch()
    return upwell.get(result, timeout=90)


def ask(asker, address):
    return [(asker.sendto(it, address), select.select([asker], [], []), asker.recv(9))[2] for it in (b"a", b"b")]


def ask_and_close(address, _kept_open):
    with socket.socket(type=socket.SOCK_DGRAM) as asker:
        return ask(asker, address)


def ask_between_metrics(address, kept_open):
    (metrics := kept_open.enter_context(socket.socket(type=socket.SOCK_DGRAM))).sendto(b"first", address)
    said = ask_and_close(address, kept_open)
    metrics.sendto(b"last", address)
    return [b"first", *said, b"last"]


def ask_on_a_loop(address, _kept_open):
    async def ask():
        loop, answers, protocol = (
            asyncio.get_running_loop(),
            asyncio.Queue(),
            type("Asker", (asyncio.DatagramProtocol,), {})(),
        )
        protocol.datagram_received = lambda data, _: answers.put_nowait(data)
        transport, _ = await loop.create_datagram_endpoint(lambda: protocol, remote_addr=address)
        with contextlib.closing(transport):
            return [(transport.sendto(it), await answers.get())[1] for it in (b"a", b"b")]

    return asyncio.run(ask())


def ask_and_keep(address, kept_open):
    return ask(kept_open.enter_context(socket.socket(type=socket.SOCK_DGRAM)), address)


@pytest.mark.parametrize("kind", ["talk", "Talker"])
@pytest.mark.parametrize("work", [ask_and_close, ask_between_metrics, ask_on_a_loop])
def test_the_datagrams_of_a_socket_that_was_closed_are_sent_once(testbed, folder, kind, work):
    with serving(socketserver.UDPServer, Echo) as server:
        assert through_a_death(testbed, folder, kind, work, server.server_address) == server.heard


def test_those_of_one_that_was_open_and_listening_were_under_way(testbed, folder):
    with serving(socketserver.UDPServer, Echo) as server:
        with pytest.raises(OutcomeUnknownError, match="an exchange of datagrams"):
            through_a_death(testbed, folder, "talk", ask_and_keep, server.server_address, max_retries=0)
        assert server.heard == [b"a", b"b"]


def stamp():
    with upwell.unrecorded():
        return str(time.time_ns()).encode()


def post_by_http_client(address, kept_open, stamp=stamp):
    connection = kept_open.enter_context(contextlib.closing(http.client.HTTPConnection(*address)))
    connection.request("POST", "/", body := stamp())
    return [body + connection.getresponse().read()]


def post_by_httpx(address, kept_open, stamp=stamp):
    kept_open.enter_context(httpx.Client()).post(
        f"http://127.0.0.1:{address[1]}", content=(body := stamp()), timeout=60
    )
    return [body]


def post_by_a_socket(address, _kept_open, stamp=stamp):
    with socket.create_connection(address) as connection:
        body = stamp()
        connection.sendall(b"POST / HTTP/1.1\r\nContent-Length: %d\r\n\r\n%s" % (len(body), body))
        connection.recv(99)
    return [body]


@pytest.mark.parametrize("work", [post_by_http_client, post_by_httpx, post_by_a_socket])
def test_an_unanswered_calls_request_with_an_unrecorded_time_is_sent_once(testbed, folder, work):
    with serving(http.server.ThreadingHTTPServer, Orders) as server:
        assert through_a_death(testbed, folder, "Talker", work, server.server_address) == server.heard


def draw():
    ctypes.CDLL(None).getrandom(drawn := ctypes.create_string_buffer(8), 8, 0)
    return drawn.raw


@pytest.mark.parametrize("work", [post_by_http_client, post_by_httpx, post_by_a_socket])
def test_a_tasks_request_with_native_entropy_is_sent_once(testbed, folder, work):
    with serving(http.server.ThreadingHTTPServer, Orders) as server:
        said = through_a_death(testbed, folder, "talk", functools.partial(work, stamp=draw), server.server_address)
        assert said == server.heard


@pytest.mark.parametrize(
    ("kind", "work", "make"),
    [
        ("Talker", post_by_http_client, lambda: threading.Lock()),
        ("Talker", post_by_a_socket, lambda: concurrent.futures.Future()),
        ("talk", post_by_httpx, lambda: np.random.default_rng(0)),
    ],
)
def test_a_request_that_shows_an_address_in_any_encoding_is_sent_once(testbed, folder, kind, work, make):
    work = functools.partial(work, stamp=lambda: zlib.compress(json.dumps(make(), default=repr).encode()))
    with serving(http.server.ThreadingHTTPServer, Orders) as server:
        assert through_a_death(testbed, folder, kind, work, server.server_address) == server.heard


@pytest.mark.parametrize("work", [post_by_http_client, post_by_httpx, post_by_a_socket])
def test_a_task_that_can_have_no_output_snapshot_fails_rather_than_send_another_version_of_a_request(
    testbed, folder, work
):
    no_images = {"env_vars": {"UPWELL_SNAPSHOT_INTERVAL_S": "inf"}}
    with serving(http.server.ThreadingHTTPServer, Orders) as server:
        with pytest.raises(NondeterminismError, match="another request"):
            through_a_death(testbed, folder, "talk", work, server.server_address, runtime_env=no_images)
        assert len(server.heard) == 1
    until(lambda: any("another request" in it for it in testbed.warnings()))
