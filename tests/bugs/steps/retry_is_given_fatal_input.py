# Bug R10: fixed.
"""A task with one retry reads a bad answer from a server, which crashes its worker. The server's next answer is
good, but the retry is shown the bad one and crashes too. It should finish."""

from tools.tallies import *

import http.server
import threading
import urllib.request

answers = [] if CONTROL else [b"truncated"]


class Flaky(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        self.send_response(200)
        self.end_headers()
        self.wfile.write(answers.pop() if answers else b"whole")

    def log_message(self, *_):
        pass


@ray.remote
def find_decoder():
    return "png"


@ray.remote(max_retries=1)
def decode(url):
    image = urllib.request.urlopen(url).read()
    decoder = ray.get(find_decoder.remote())
    if image == b"truncated":
        os._exit(1)  # as a decoder in C would
    return decoder


def main():
    start()
    server = http.server.HTTPServer(("127.0.0.1", 0), Flaky)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return differs(answer(decode.remote(f"http://127.0.0.1:{server.server_port}/")), "png")


run(main)
