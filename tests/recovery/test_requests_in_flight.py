"""HTTP requests that are under way at an output snapshot, from which their actor then goes on."""

import asyncio
import select
import threading
import urllib.request
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import aiohttp
import httpx
import pytest
import requests

import upwell
from support import attempt, unreplayable, until
from upwell import get, remote

HALF = b"x" * 100_000


def by_urllib(url, note):
    with urllib.request.urlopen(url) as response:
        return note(response.read(10)) + response.read()


def by_requests(url, note):
    return b"".join(map(note, requests.get(url, stream=True).iter_content(1000)))


def by_httpx(url, note):
    with httpx.stream("GET", url, timeout=None, verify=False) as response:
        return b"".join(map(note, response.iter_bytes()))


async def by_async_httpx(url, note):
    async with httpx.AsyncClient(timeout=None, verify=False) as client, client.stream("GET", url) as response:
        return b"".join([note(it) async for it in response.aiter_bytes()])


async def by_aiohttp(url, note):
    async with aiohttp.ClientSession() as session, session.get(url) as response:
        return b"".join([note(it) async for it in response.content.iter_any()])


@remote(max_concurrency=2, num_cpus=0)
class Fetcher:
    def __init__(self):
        self.pieces = []

    def draw(self):
        """So that a replay differs."""
        return unreplayable()

    def fetch(self, way, url):
        body = way(url, lambda piece: self.pieces.append(piece) or piece)
        return asyncio.run(body) if asyncio.iscoroutine(body) else body

    def has_any(self):
        return bool(self.pieces)


@pytest.mark.parametrize("way", [by_urllib, by_requests, by_httpx, by_async_httpx, by_aiohttp])
@pytest.mark.parametrize("stall", ["head", "body"])
def test_it_is_made_again(on_cluster, way, stall):
    has_stalled, is_over = threading.Event(), threading.Event()

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            self.stall_once("head")
            self.send_response_only(200)
            self.send_header("Content-Length", str(2 * len(HALF)))
            self.end_headers()
            self.wfile.write(HALF)
            self.stall_once("body")
            self.wfile.write(HALF)

        def stall_once(self, place):
            if place == stall and not has_stalled.is_set():
                has_stalled.set()
                is_over.wait()

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        server.handle_error = lambda *_: None
        threading.Thread(target=server.serve_forever, daemon=True).start()
        get((fetcher := Fetcher.remote()).draw.remote())
        body = fetcher.fetch.remote(way, f"http://127.0.0.1:{server.server_port}")
        until(has_stalled.is_set)
        until(lambda: get(fetcher.has_any.remote()) == (stall == "body"))
        upwell.kill(fetcher, no_restart=False)
        try:
            assert get(body) == 2 * HALF
        finally:
            is_over.set()
            server.shutdown()


@pytest.mark.heavy
def test_one_that_a_replay_makes_again_does_not_time_out_while_other_calls_are_replayed(on_cluster, tmp_path):
    has_stalled, timeout_s = threading.Event(), 8

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            has_stalled.set()
            until((tmp_path / "replayed").exists)
            self.send_response_only(204)
            self.end_headers()

    @remote(max_concurrency=2, num_cpus=0, checkpoint="pickle")
    class Client:
        def fetch(self, url):
            async def main():
                timeout = timeout_s if attempt(tmp_path / "fetches") > 1 else None
                async with httpx.AsyncClient(timeout=timeout, verify=False) as client:
                    request = asyncio.create_task(client.get(url))
                    while not request.done():
                        await asyncio.sleep(0.01)
                    return request.result().status_code

            return asyncio.run(main())

        def work(self):
            if attempt(tmp_path / "works") > 1:
                select.select([], [], [], timeout_s + 1)
                attempt(tmp_path / "replayed")

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        server.handle_error = lambda *_: None
        threading.Thread(target=server.serve_forever, daemon=True).start()
        status = (client := Client.remote()).fetch.remote(f"http://127.0.0.1:{server.server_port}")
        until(has_stalled.is_set)
        get(client.work.remote())
        upwell.kill(client, no_restart=False)
        try:
            assert get(status) == 204
        finally:
            (tmp_path / "replayed").touch()
            server.shutdown()
