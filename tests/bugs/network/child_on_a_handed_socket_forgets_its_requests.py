# Bug R7718: fixed.
"""LOST state and WRONG replies, in silence. One ordinary fault: a node dies. An actor binds a socket, hands it to a
server that it starts (as `uvicorn --fd` or `gunicorn --bind fd://` take one), and closes its own copy. The port
listened before the child began, so the child is taken for an outside server, and is not sent its requests again.
Right: 0 to 7. The control kills nothing.
"""

import socket
import urllib.request

from harness import *

SERVER = """
import http.server, itertools, socket, sys
count = itertools.count()
class Handler(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        self.send_response(200), self.send_header("Content-Length", 1), self.end_headers()
        self.wfile.write(b"%d" % next(count))
    def log_message(self, *_): pass
server = http.server.HTTPServer(None, Handler, bind_and_activate=False)
server.socket = socket.socket(fileno=int(sys.argv[1]))
server.serve_forever()
"""


@ray.remote
class Tickets:
    def __init__(self):
        with socket.create_server(("127.0.0.1", 9002)) as listener:
            number = listener.fileno()
            self.server = subprocess.Popen([sys.executable, "-c", SERVER, str(number)], pass_fds=[number])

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
