"""An actor whose simulator is a server on a fixed port, which it steps by HTTP."""

import contextlib
import http.client
import socket

from harness import *

PORT = 8765
SERVER = f"""
import http.server, os, sys

class Handler(http.server.BaseHTTPRequestHandler):
    steps = 0

    def do_POST(self):
        Handler.steps += 1
        self.send_response(200)
        self.end_headers()
        self.wfile.write(b"%d" % Handler.steps)

    def log_message(self, *_):
        pass

server = http.server.HTTPServer(("127.0.0.1", {PORT}), Handler)
if "--daemon" in sys.argv:
    if os.fork():
        os._exit(0)
    os.setsid()
print("ready", flush=True)
os.close(1)
server.serve_forever()
"""


def take_step(_):
    with contextlib.closing(http.client.HTTPConnection("127.0.0.1", PORT)) as connection:
        connection.request("POST", "/step")
        return int(connection.getresponse().read())


def own_pid(_):
    return os.getpid()


@ray.remote
class Environment:
    def __init__(self, *flags, waits=False, **options):
        self.server = subprocess.Popen([sys.executable, "-c", SERVER, *flags], stdout=subprocess.PIPE, **options)
        self.server.stdout.readline()
        if waits:
            self.server.wait()

    step, pid = take_step, own_pid


def is_served():
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", PORT)) == 0


def end_server():
    for process in psutil.process_iter(["cmdline"]):
        if {SERVER, f"{DIR}/server.py"} & set(process.info["cmdline"] or ()):
            process.kill()
    assert until(lambda: not is_served())


def steps_after(fault, *flags, **options):
    """The three that follow three others and the fault, which is given the actor's worker."""
    environment = Environment.remote(*flags, **options)
    assert get([environment.step.remote() for _ in range(3)]) == [1, 2, 3]
    if not CONTROL:
        fault(psutil.Process(get(environment.pid.remote())))
    steps = get([environment.step.remote() for _ in range(3)])
    ray.kill(environment)
    end_server()
    return steps
