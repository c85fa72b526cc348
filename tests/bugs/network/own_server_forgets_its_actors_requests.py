# Bug R7713: fixed.
"""LOST state, and WRONG replies, in silence. One ordinary fault: a node dies. Default settings. An actor runs an
HTTP server in a thread of its own, and its methods post to it on 127.0.0.1. After a death the server has forgotten
the requests that it had answered. Right: 0 to 7. The control kills nothing.
"""

import http.server
import threading
import urllib.request

from harness import *


@ray.remote
class Tickets:
    def __init__(self):
        taken = []

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_POST(self):
                taken.append(len(taken))
                self.send_response(200)
                self.send_header("Content-Length", 1)
                self.end_headers()
                self.wfile.write(b"%d" % taken[-1])

            def log_message(self, *_):
                pass

        threading.Thread(target=http.server.HTTPServer(("127.0.0.1", 9002), Handler).serve_forever, daemon=True).start()

    def take(self):
        return int(urllib.request.urlopen("http://127.0.0.1:9002/", b"").read())


def main():
    start(4)
    tickets = Tickets.remote()
    taken = get([tickets.take.remote() for _ in range(4)])
    kill(node_of("actors", "Tickets"))
    taken += get([tickets.take.remote() for _ in range(4)])
    return differs(taken, list(range(8)))


run(main)
