# Bug K671: fixed.
"""A task's command has a connection to a server, and appends a line to a file. The node dies. Its snapshot was only
kept in reserve, so it started again. Right: one line, and the command finds its connection reset."""

import socket

from tools.shared_folder import *

PROGRAM = """
import os, socket, sys, time
folder, port = sys.argv[1:]
link = socket.create_connection(("127.0.0.1", int(port)))
with open(f"{folder}/log", "a") as log:
    print("begun", file=log)
while not os.path.exists(f"{folder}/go"):
    time.sleep(0.05)
try:
    link.recv(1, socket.MSG_DONTWAIT)
except OSError as error:
    print(type(error).__name__)
"""


@ray.remote
def work(port):
    return subprocess.check_output([sys.executable, "-c", PROGRAM, SHARED, str(port)], text=True).strip()


def main():
    _, doomed, _ = cluster()
    server, log = socket.create_server(("127.0.0.1", 0)), Path(SHARED, "log")
    done = on(doomed, work).remote(server.getsockname()[1])
    until(lambda: log.exists() and log.read_text())
    kill(doomed)
    Path(SHARED, "go").touch()
    fate = "BlockingIOError" if CONTROL else "ConnectionResetError"
    return differs((answer(done, 90), log.read_text().split()), (fate, ["begun"]))


run(main)
