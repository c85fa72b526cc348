# Bug R8: fixed.
"""An actor with 1 MB of state fetches 20 pages from a server, which then stops. After a node kill the replay asks
again, though it has the answers, and the actor is dead for good. It should come back with its 20 pages."""

from tools.tallies import *

import http.server
import threading
import urllib.request


class Pages(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        self.send_response(200)
        self.end_headers()
        self.wfile.write(self.path.encode())

    def log_message(self, *_):
        pass


@ray.remote
class Crawler:
    def __init__(self):
        self.index, self.pages = np.ones(1 << 17), []

    def fetch(self, url):
        self.pages.append(urllib.request.urlopen(url).read())

    def count(self):
        return len(self.pages)


def main():
    start()
    crawler = Crawler.remote()
    node = node_of("actors", "Crawler")
    with http.server.HTTPServer(("127.0.0.1", 0), Pages) as server:
        threading.Thread(target=server.serve_forever).start()
        get([crawler.fetch.remote(f"http://127.0.0.1:{server.server_port}/{page}") for page in range(20)])
        server.shutdown()
    kill(node)
    return differs(answer(crawler.count.remote()), 20)


run(main)
