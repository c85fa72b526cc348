# Bug R7505: open.
# Symptom: "ConnectTimeout"
"""ERROR in place of a result; one pause, or a slow snapshot. An actor's call makes a request on a loop of its own, with
httpx's usual timeouts. Its `connect` waits for a save, which takes seven seconds since its node stands still. The
request then raises `ConnectTimeout`, though the server was there all along. Right: it is answered.
"""

import asyncio
import http.server
import threading

import harness
import httpx
from harness import *

ADDRESS = "127.0.0.1", 2121


class Handler(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        self.send_response(204)
        self.end_headers()

    def log_message(self, *_):
        pass


@ray.remote
class Reporter:
    def report(self, node):
        async def pause_node(event, _info):
            if event == "connection.connect_tcp.started" and not CONTROL:
                os.kill(node, signal.SIGSTOP)
                self.began_at = time.time()

        async def post():
            async with httpx.AsyncClient(verify=False) as client:
                return await client.post("http://{}:{}/".format(*ADDRESS), extensions={"trace": pause_node})

        try:
            return asyncio.run(post()).status_code
        except httpx.HTTPError as error:
            return type(error).__name__


def main():
    threading.Thread(target=http.server.HTTPServer(ADDRESS, Handler).serve_forever, daemon=True).start()
    start(1)
    (node,) = map(psutil.Process, harness._pids.values())
    status = Reporter.remote().report.remote(node.pid)
    if not CONTROL:
        assert until(lambda: node.status() == psutil.STATUS_STOPPED, 60)
        time.sleep(7)
        node.resume()
    return differs(get(status, 60), 204)


run(main)
