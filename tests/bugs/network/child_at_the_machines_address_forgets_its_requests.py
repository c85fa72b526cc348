# Bug R7712: fixed.
"""LOST state, and WRONG replies. One ordinary fault: a node dies. Default settings. An actor starts an HTTP server
as its child, and talks to it at its machine's own address, as RL frameworks do with an inference server and
`get_node_ip_address()`. After a death the child is started again or restored, but the answered POSTs (such as
"update the weights") are taken from the log and never reach it. Right: 0 to 7, as at 127.0.0.1 (`--loopback`). The
control kills nothing.
"""

import urllib.request

from harness import *

SERVER = """
import http.server, itertools
numbers = itertools.count()
class Handler(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        self.send_response(200)
        self.send_header("Content-Length", 1)
        self.end_headers()
        self.wfile.write(b"%d" % next(numbers))
http.server.HTTPServer(("0.0.0.0", 9002), Handler).serve_forever()
"""


@ray.remote
class Engine:
    def __init__(self, host):
        self.url = f"http://{host}:9002/"
        self.server = subprocess.Popen([sys.executable, "-S", "-c", SERVER], stderr=subprocess.DEVNULL)
        time.sleep(2)

    def update(self):
        return int(urllib.request.urlopen(self.url, b"").read())


def main():
    subprocess.run("ip addr add 10.9.0.1/32 dev lo".split(), check=True)  # In the harness's own namespace.
    start(4)
    engine = Engine.remote("127.0.0.1" if "--loopback" in sys.argv else "10.9.0.1")
    versions = get([engine.update.remote() for _ in range(4)])
    kill(node_of("actors", "Engine"))
    versions += get([engine.update.remote() for _ in range(4)])
    return differs(versions, list(range(8)))


run(main)
