# Bug R7711: open.
# Symptom: "got [0, 1, 2, 3, 4, 0, 1, 2, 3, 4, 5]"
"""An actor has a child, and posts to a stranger's server on its machine that was started after that child. A recovery
sends every answered request again. Right: each arrives once. The control kills nothing."""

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
    runner = Runner.remote(True)
    get(runner.__ray_ready__.remote())
    threading.Thread(target=http.server.HTTPServer(("127.0.0.1", 8123), Handler).serve_forever, daemon=True).start()
    get([runner.report.remote(episode) for episode in range(5)])
    kill(node_of("actors", "Runner"))
    time.sleep(4)
    get(runner.report.remote(5))
    return differs(posts, list(range(6)))


run(main)
