"""The least that a fork server can be. Each worker leaves a child that keeps its socket open."""

import os
import signal
import socket
import sys

signal.signal(signal.SIGCHLD, signal.SIG_IGN)
while os.read(0, 8):
    if os.fork() == 0:
        node = socket.socket(socket.AF_UNIX)
        node.connect("\0" + os.environ["UPWELL_SOCKET"])
        node.recv(1)
        node.sendall(bytes.fromhex(sys.argv[1]))
        if os.fork() == 0:
            signal.pause()
        node.recv(1)
        # Any reply makes it exit, and take the fork server along if the test says so.
        if sys.argv[2] == "fragile":
            os.kill(os.getppid(), signal.SIGKILL)
        os._exit(0)
