# Bug R7711: fixed.
"""TWICE. One ordinary fault: a node dies. An actor has a child process (a simulator; here `sleep`), and posts each
result to a server on 127.0.0.1 that is NOT its child (a tracking server, a sidecar, a tunnel). After a death, every
answered POST is sent again. No warning names them, and `max_task_retries=0` does not stop it. Right: each once, as
without the child (`--no-child`). The control kills nothing.
"""

import http.server
import threading
import urllib.request

from harness import *

posts = []


class Handler(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        posts.append(int(self.rfile.read(int(self.headers["Content-Length"]))))
        self.send_response(200)
        self.send_header("Content-Length", "0")
        self.end_headers()

    def log_message(self, *_):
        pass


@ray.remote(max_task_retries=0)
class Runner:
    def __init__(self, has_child):
        self.simulator = has_child and subprocess.Popen(["sleep", "1000"])

    def report(self, episode):
        urllib.request.urlopen("http://127.0.0.1:8123/results", b"%d" % episode).read()


def main():
    start(4)
    threading.Thread(target=http.server.HTTPServer(("127.0.0.1", 8123), Handler).serve_forever, daemon=True).start()
    runner = Runner.remote("--no-child" not in sys.argv)
    get([runner.report.remote(episode) for episode in range(5)])
    kill(node_of("actors", "Runner"))
    time.sleep(4)
    get(runner.report.remote(5))
    return differs(posts, list(range(6)))


run(main)
