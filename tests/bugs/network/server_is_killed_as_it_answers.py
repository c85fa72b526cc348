# Bug K13: fixed.
"""An actor serves HTTP, by threads or by aiohttp, and is killed again and again while a client posts to it. Its replay
had none of the requests. Right: it has each that it has answered, in the place that it said."""

import http.client
import http.server
import threading

from harness import *
from tools.checkpoints import *

KILLS = 3


@ray.remote
class Threads:
    def __init__(self, port):
        entries = self.entries = []

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_POST(self):
                entries.append(self.path)
                self.send_response(200, str(entries.index(self.path)))
                self.end_headers()

            def log_message(self, *_):
                pass

        server = http.server.ThreadingHTTPServer(("127.0.0.1", port), Handler)
        threading.Thread(target=server.serve_forever, daemon=True).start()

    def start(self):
        pass

    def tell(self):
        return self.entries


@ray.remote
class Loop:
    def __init__(self, port):
        self.entries, self.port = [], port

    async def start(self):
        from aiohttp import web

        async def handle(request):
            self.entries.append(request.path)
            return web.Response(reason=str(len(self.entries) - 1))

        self.runner = web.ServerRunner(web.Server(handle))
        await self.runner.setup()
        await web.TCPSite(self.runner, "127.0.0.1", self.port).start()

    async def tell(self):
        return self.entries


def post(port, answered, is_done):
    for number in range(10**9):
        if is_done.is_set():
            return
        try:
            (connection := http.client.HTTPConnection("127.0.0.1", port, timeout=20)).request("POST", f"/{number}")
            answered.append((int(connection.getresponse().reason), f"/{number}"))
        except (OSError, http.client.HTTPException):
            time.sleep(0.02)


def loses_any(kind, name, port):
    server, answered, is_done = kind.remote(port), [], threading.Event()
    get(server.start.remote())
    (client := threading.Thread(target=post, args=(port, answered, is_done), daemon=True)).start()
    for kills in range(KILLS + 1):
        until(lambda wanted=len(answered) + 20: len(answered) >= wanted)
        if kills < KILLS and not CONTROL:
            kill(node_of("actors", name))
            up(5)
    is_done.set()
    client.join()
    entries = dict(enumerate(get(server.tell.remote())))
    return differs([(place, path) for place, path in answered if entries.get(place) != path], [])


def main():
    start(5)
    return loses_any(Threads, "Threads", 2121) or loses_any(Loop, "Loop", 2122)


run(main)
