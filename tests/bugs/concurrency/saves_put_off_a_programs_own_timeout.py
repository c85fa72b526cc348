# Bug R7508: fixed.
"""WRONG, no fault, default settings. A call with a loop of its own has one coroutine that makes requests, and
another in `wait_for(sleep(2), 1)`. Each save of over 10 ms put off every timer but the sleeps, so the sleep wins
and no TimeoutError is raised. Right: it times out. The control makes no requests.
"""

import asyncio
import http.server
import threading

from harness import *

ADDRESS = "127.0.0.1", 2121


class Handler(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        self.send_response(204)
        self.end_headers()

    def log_message(self, *_):
        pass


def work(weights):
    async def report():
        while not CONTROL:
            weights[::512] += 1
            reader, writer = await asyncio.open_connection(*ADDRESS)
            writer.write(b"POST / HTTP/1.0\r\n\r\n")
            await reader.read()
            writer.close()

    async def both():
        reporter = asyncio.create_task(report())
        try:
            result = await asyncio.wait_for(asyncio.sleep(2, "slept"), 1)
        except TimeoutError:
            result = "timed out"
        began = time.monotonic()
        try:
            await asyncio.wait_for(asyncio.Event().wait(), 1)
        except TimeoutError:
            print(f"a second timeout of 1 s took {time.monotonic() - began:.1f} s")
        reporter.cancel()
        return result

    return asyncio.run(both())


@ray.remote
class Trainer:
    def train(self):
        return work(np.ones(10_000_000))


@ray.remote
def train():
    return work(np.ones(10_000_000))


def main():
    threading.Thread(target=http.server.ThreadingHTTPServer(ADDRESS, Handler).serve_forever, daemon=True).start()
    start(3)
    return differs([get(Trainer.remote().train.remote()), get(train.remote())], ["timed out"] * 2)


run(main)
